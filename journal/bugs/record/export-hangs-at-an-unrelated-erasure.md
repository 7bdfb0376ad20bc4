# record/export-hangs-at-an-unrelated-erasure

**Showed.** A cursor over February stood still until its timeout, once a row of January began to be erased. An independent check of queries found it.

**Cause.** A stream's task named the erasures that it had been checked against before its first row. Workers refused it after a later one, and each retry sent the same task.

**Fix.** Each retry of a stream or a shuffle first renews its terms by `renew_terms`. That ends the statement if its table is purged or its rows are gone.

**Test.** The case, and `streams::a_stream_outlasts_the_erasure_of_other_rows` in the node's `queries`.

**Cost.** None.
