# ledger/failing-disks-cost-the-past

**Showed.** The three disks of a partition failed for some seconds. From then on `as_of` a snapshot with a retracted batch got a 410, though every disk was sound again. An independent check found this; it came with the fix of ledger/given-up-counts-removed.

**Cause.** The leader gives up by itself batches that are lost and had been removed, and took those in files that were only set aside for lost.

**Fix.** It gives up nothing while any holder has a file of that shard set aside.

**Test.** `losses::disks_that_fail_for_a_while_cost_no_retracted_batch`, in `queries`.

**Cost.** If such a file never becomes readable, an operator has to give its batches up.
