# connectors/refused-load-leaves-a-claim

**Showed.** An independent check of clients loaded a file whose half-written first row was only a delimiter. That was refused, and so was the grown file, for "another load has begun".

**Cause.** The first batch got only some of its checks before the file was claimed.

**Fix.** It gets the same checks as any batch, from the same function.

**Test.** The case, and `a_refused_first_row_is_not_in_the_way_of_the_grown_one`.
