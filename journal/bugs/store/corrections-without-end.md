# store/corrections-without-end

**Showed.** A store that was set aside had a trimmed batch with a row that the other holders had erased. Its worker had the ledger record 112 corrections in 130 seconds, and never got the right copy.

**Cause.** The audit gave that copy up, and the repair, which tries such stores first and knew no such rule, took it again.

**Fix.** A repair takes no copy that an audit would give up.

**Test.** `proofs::a_copy_with_erased_rows_is_not_taken_back_from_a_store_that_is_set_aside` in the stories of ingest.

An independent check read the fix and found no fault in it. Its [random stories](overtaken-audit-corrects-nothing-wrong.md) gave no correction, and each healed, but none had a store that was set aside.

**Cost.** None.
