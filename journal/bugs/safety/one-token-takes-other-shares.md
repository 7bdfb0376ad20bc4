# safety/one-token-takes-other-shares

**Showed.** A token that may only write to one table opened 256 cursors on `pg_class`, and the admin's `SELECT … FROM system.nodes` got a 429. It then stalled 80 `COPY`s within a row, and the admin's sessions were closed at a `COPY` or a long statement. Either lasts as long as the token likes, or a day.

**Cause.** The places for queries about the system and the sessions' budget went to whoever came first, and so did the budget of long texts. Rows of a `COPY` also used up the half that statements may have.

**Fix.** No token but an admin's gets more than 256 of those places, of which there are now 288, or more than three quarters of the long texts, of the sessions' budget and of its half for statements. Rows no longer count against that half.

**Test.** `postgres::limits::one_token_cannot_take_all_places_for_queries_about_the_system` in `end_to_end`, `allowance::tests::one_token_leaves_room_for_the_statements_and_rows_of_others` and `ask::tests::one_token_leaves_room_for_the_long_statements_of_others`.

**Cost.** Such a token meets the limits on bytes a quarter sooner. Its `COPY` of a row of 16 MiB needs a gateway of about 700 MiB, and no longer 512.

**Attack.** An independent check found that the first fix, which gave a token half of 256 places, refused ordinary use: when 240 pooled sessions of one token each read `pg_type` at once, as drivers do when they connect, 111 got 53000, where none had before. A token now has all the 256 that it had, and 32 more are for the others. Its half of the long texts, 16 statements of 1 MiB on a gateway of any size, was raised to three quarters. A token had as much room after rounds of errors, failed `COPY`s and hang-ups as before them. The cost that is left showed on a gateway of 1 GiB: of 100 `COPY`s of 280 KB that one token began at once, 3 were closed with 53200 in one run of two.
