# overload/stalled-copies-take-all-memory

**Found by.** An independent check of overload.

**Showed.** Sixty stalled `COPY`s of a token that may run two statements got another token's writes refused, and were not in `system.queries`.

**Cause.** `COPY FROM` passed by the list of statements and its token's limit. Into a keyed table it gathered 8 MiB of rows, in the memory of all queries, for as long as its client took.

**Fix.** It is listed and takes one of its token's places. It works on what it has after one second, and so holds nothing of that memory while it waits.

**Test.** `postgres::holdings::a_copy_is_listed_and_takes_one_of_its_tokens_places` and `a_stalled_copy_does_not_hold_its_rows` in `end_to_end`.

**Cost.** None.
