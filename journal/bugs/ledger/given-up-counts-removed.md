# ledger/given-up-counts-removed

**Showed.** Answers said that 10 rows were given up, of a table that had 2.

**Cause.** Retracted and truncated batches were counted along.

**Fix.** `lost`, the operator's confirmation and `given_up` count only what still counted. Where nothing did, the leader gives the batches up by itself, and answers do not mention them.

**Test.** `given_up::removed_batches_stay_removed` and `batches_that_were_all_removed_need_no_operator`, in the suite `queries` of `node`.

**Cost.** The number for `--confirm` leaves removed batches out.
