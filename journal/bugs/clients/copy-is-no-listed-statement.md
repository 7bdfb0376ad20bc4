# clients/copy-is-no-listed-statement

**Found by.** An independent check of the clients.

**Showed.** `COPY FROM` was in no system table, and took none of its token's places.

**Cause.** It passed by the list of statements.

**Fix.** See [stalled-copies-take-all-memory](../overload/stalled-copies-take-all-memory.md).

**Test.** `postgres::holdings::a_copy_is_listed_and_takes_one_of_its_tokens_places` in `end_to_end`.

**Cost.** None.
