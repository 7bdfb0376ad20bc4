# operator/accepted-loss-of-two-disks-is-silent

**Showed.** An independent check of operations stopped one node of three, confirmed a batch, and destroyed the other two disks. It started one of those on an empty folder and ran `accept-loss`, as the runbook says. The cluster became `healthy`, and complete answers lacked the batch and had no `given_up` (4 of 4 runs).

**Cause.** `accept_loss` (crates/ledger/src/consensus/inquiry.rs:290) records a loss only if a witness has shown one. Here none is left. But unlike an old disk, an empty one is known: the empty voter and the excused one are a majority, which may have confirmed anything.

**Fix.** A voter that has neither a log nor a high-water mark waits if its like and the silent voters are a quorum. When the operator ends that wait, it testifies to a loss of unknown size. See [the design](../../accepting-a-loss.md).

**Test.** The case, and `a_quorum_that_has_lost_its_disks_waits_and_then_names_a_loss`.
