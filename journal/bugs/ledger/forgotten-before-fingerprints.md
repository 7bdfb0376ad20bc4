# ledger/forgotten-before-fingerprints

**Showed.** Under 516628f a ledger seals eight batches with the row 1. Its store is replaced by that of a forgotten history, in which the same snapshots had the row 1000, and the manifests are lost. febcaf38 answers that their sum is 8000.

**Cause.** Format 3 kept of a sealed batch only its snapshot, its rows and its time, and the epoch's digest. That is a sum over all the epoch's batches, so it says nothing once one of them is unlisted. A sound worker and a forgetful one then show the same.
To stop both in the running system was tried earlier, and kept a sound cluster down for good.

**Fix.** The [migration](../../migration.md) gives every epoch fingerprints, from its manifest or from a holder's list that has the old digest. If there is neither, it stops and says so. An operator can have the lists taken at their word.
The running system compares tails by fingerprints alone, and waits for no manifest any more.

**Limit.** Which batches those were is on no disk, so nothing checks the operator's word.

**Test.** The case, and `upgrade_mishaps::batches_that_neither_a_manifest_nor_a_fingerprint_vouches_for_stop_the_migration`. The expected failure in `tails/tests.rs` is now `a_tail_is_judged_though_every_manifest_is_lost_and_a_holder_is_silent`. Four tests there of the wait for a manifest went with that wait.
