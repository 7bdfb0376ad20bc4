# txn/given-up-unmarked

**Showed.** With `client_min_messages=warning`, and in `INSERT … SELECT`, nothing said that rows had been given up.

**Cause.** The loss was part of the notice of a complete answer, and statements without columns had no notice.

**Fix.** Any statement that has read such a table gets a `WARNING`, with the entries as its `DETAIL`. `tallyfold_given_up()` gives the same.

**Test.** `sealing::lost_batches_are_listed_and_given_up_only_when_their_number_is_confirmed` in `end_to_end`.

**Cost.** None.
