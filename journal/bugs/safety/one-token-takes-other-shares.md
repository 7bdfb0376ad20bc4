# safety/one-token-takes-other-shares

**Showed.** A token that may only write to one table opened 256 cursors on `pg_class`, and the admin's `SELECT … FROM system.nodes` got a 429. It then stalled 80 `COPY`s within a row, and the admin's sessions were closed at a `COPY` or a long statement. Either lasts as long as the token likes, or a day.

**Cause.** The places for queries about the system and the sessions' budget went to whoever came first, and so did the budget of long texts. Rows of a `COPY` also used up the half that statements may have.

**Fix.** No token but an admin's gets more than half of those places or of the long texts, or more than three quarters of the sessions' budget and of its half for statements. Rows no longer count against that half.

**Test.** `postgres::limits::one_token_cannot_take_all_places_for_queries_about_the_system` in `end_to_end`, `allowance::tests::one_token_leaves_room_for_the_statements_and_rows_of_others` and `ask::tests::one_token_leaves_room_for_the_long_statements_of_others`.

**Cost.** Such a token meets these limits sooner. Its `COPY` of a row of 16 MiB needs a gateway of about 700 MiB, and no longer 512. Two tokens together can still take all.
