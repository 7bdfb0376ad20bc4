# safety/shared-text-is-refused

**Open.** Found by an independent check of the fix for safety/constant-spread-over-rows. No fix has been tried yet.

**Showed.** Over 200,000 orders joined to two plans with 3 KB of text, `sum(CASE WHEN terms LIKE '%y' THEN id END)` is `too_large` on a node of 4 GiB. So are `sum(length(terms) + id)`, `arg_max(terms, id)` and `max(terms) FILTER (WHERE id > 5)`. 516628f answers them all.

**Cause.** An expression that mixes a shared text with a value of each row writes the text out for the whole slice, and `Evaluated::into_array` refuses more than 128 MiB whatever the memory. The slice is not cut smaller.

**Test.** The case of this name.
