# retention/steady-removals-starve-an-erasure

**Showed.** Under three `DELETE`s a second and an `erase_within_ms` of 6 s, `erased_through` was still 0 after 90 s. An independent check of retention found it.

**Cause.** Each finished round moved the goal of the confirmation on, and [five other steps](../../erasure.md#no-erasure-waits-for-a-later-one) did likewise.

**Fix.** The leader keeps one goal for a table until it is reached, and records it with `ConfirmThrough`. A new leader chooses a new goal, so no stored state was needed. The story of one table still passed its 14 s in 1 of 20 runs, so a replica now sweeps every second, and not every two, while it erases its log.

**Test.** The case, and `erasures` in the ingest crate's `stories`.

**Cost.** The new command needs version 11, so a cluster can starve as before until its upgrade is finalized.
