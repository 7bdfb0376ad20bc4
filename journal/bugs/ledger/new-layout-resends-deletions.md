# ledger/new-layout-resends-deletions

**Showed.** In three runs of eight, a test saw its first `DELETE` travel twice.

**Cause.** After any change of the layout, the feed sent every worker all its waiting deletions again, in case it now held other partitions.
The layout also changes when no partition does, and here it did so just after the first `DELETE`.

**Fix.** A worker is sent them again only if one of its own partitions has changed, or it has restarted.

**Test.** `subtraction::a_deletion_travels_once_and_only_to_its_partition` in `queries`, unchanged, then passed 16 runs of 16.
