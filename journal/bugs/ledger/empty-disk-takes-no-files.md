# ledger/empty-disk-takes-no-files

**Showed.** A replica of the ledger with an empty disk logged that the cluster must be finalized, and took the leader's records in place of a near replica's files.

**Cause.** `Borrow` and `Read` were held back until version 12 was active, and such a replica has heard of no version.

**Fix.** They name no version. Only a `CatchUp` leads to them, and that does, so no node of version 11 is sent either.

**Test.** `files_come_from_a_near_replica_or_else_from_the_leader`.
