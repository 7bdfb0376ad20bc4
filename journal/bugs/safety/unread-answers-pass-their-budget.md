# safety/unread-answers-pass-their-budget

**Showed.** In an independent check of [unread-answers-are-in-no-budget](unread-answers-are-in-no-budget.md), on a gateway of 512 MiB:

- 598 clients that did not read the answer to `/**/SELECT …` took it past 640 MiB.
- 34 that did not read an error which quotes a value of 9 MB took it to 605 MiB.
- One token that kept asking and not reading filled the budget, and another token got a 429 for 134 of its 136 large answers.

**Cause.** A statement counted as a read only if its first word was `SELECT` or `WITH`, and only if it succeeded. The budget went to whoever came first.

**Fix.** Every answer to a statement that only reads counts, and so does every response with a status of 4xx. The answer itself says whether it is one: its columns do not, since `SELECT FROM t` has none. For the same reason the unread rows of such a query were not dropped at its timeout, and now are. No token but an admin's gets more than half of the budget, as with the places of statements. One that has used up its half sends away only its own clients.

**Test.** `postgres::limits::unread_answers_count_however_their_query_begins_and_so_do_errors` and `the_answer_to_a_query_without_columns_counts_too` in `end_to_end`, and `replies::tests::one_token_cannot_take_all_the_room`. On a running node the other token now got all its answers. The first of these reads the 429s from the metrics: one may be behind unread answers, and it makes room, so that on a slow machine no new client saw one.

**Cost.** A token that is no admin's meets the 429 at half the load. An error of over 32 KiB may be a 429 while the budget is full.

A streamed answer still counted as 2 MiB even if one of its rows was larger, which is [large-row-counts-as-small](large-row-counts-as-small.md).
