# operator/damaged-index-takes-a-restore

**Showed.** With one flipped bit in the index of every replica, of one node or three, the ledger had `nothing left to go on from`. All rows were intact.

**Cause.** Each replica kept its index once, and the log before the checkpoint is gone.

**Fix.** After each flush, the new files are copied to `index-N-spare`, under their checksums. A start, a failed read and the scrubber mend from there. Parity would take less space, but not outlast a lost file. To merge the readable parts of several replicas would need them at one snapshot, and does nothing for a single node.
If both copies of a file are gone on every replica, nothing has the fingerprints, tombstones and identities that it held.

**Test.** The case, and `either_copy_of_an_index_is_enough_when_all_replicas_are_damaged`.

**Cost.** The index takes twice the disk and twice the writes, and a flush one more sync.
