# saving/full-disks-stop-saving

**Showed.** Six workers of a keyed table, 80% full, got six more. Four minutes later six disks were at 100% and six at 5%, no batch was saved, and 1,085 queries had failed.

**Cause.** Homes went by rows alone, one correction for a full owner stopped its whole batch, and the controller copied full workers' partitions to the new disks.

**Fix.** [Producers and keys leave a partition before it fills](../../space-of-partitions.md), and a reserve takes what still must go there.

**Test.** `keys/growth.rs` among the ingest stories, the simulation's seeds from 50,000,000, the case `pairs/keys-follow-growth.py`, and the benchmarks `full-disks-stop-saving.py` and `growth-moves-no-keys.py`.
