# replicas/full-disks-silence-a-keyed-table

**Found by** an independent check of storage and replication.

**Showed.** The last batch that fitted on the disks corrected 200,000 keys, and the table answered nothing.

**Cause.** A step failed if its marks could not be spilled.

**Fix.** They stay in memory, up to an eighth of `memory_bytes`. See [the design](../../resolver-backlog.md).

**Test.** `corrections_that_have_filled_the_disk_are_answered`.

**Cost.** That memory, for as long as the disk is full.
