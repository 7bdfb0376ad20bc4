# ledger/stale-copies-cannot-be-given-up

**Showed.** All replicas were put back to before an erasure, with some batches still in their logs. Those were refused for good, and `lost` did not list them, so the partition could never be used again.

**Cause.** An inventory counted every copy in the log as held, also one that had missed an erasure.

**Fix.** It leaves out the copies of lacking batches.

**Test.** `given_up::copies_that_have_missed_an_erasure_can_be_given_up`, in the suite `queries` of `node`.

**Cost.** None.
