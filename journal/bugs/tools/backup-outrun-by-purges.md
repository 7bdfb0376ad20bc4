# tools/backup-outrun-by-purges

**Open.** If in each of ten snapshots some table is dropped with `PURGE` before its parts are written, the backup fails. It says so, and the earlier backup stays. A `DROP` without `PURGE` does no harm.

**Cause.** A purge deletes a table's rows and records at once. The hold that a backup takes covers only erasure.

**Tried.** [The youngest tables now go first](backup-meets-a-purge.md), so a scratch table need only outlive its own writing. Leaving a purged table out would be wrong: a job may have been copying its rows to another, of which the snapshot has only a part.
A whole fix has the ledger keep a purged table while a backup holds it, which was not tried.

**Test.** The case `tools/backup-outrun-by-purges` is expected to fail.

**Attack.** An independent check found no race in the case: the relay purges the only table before it passes on each request for a part. It failed in each of 32 runs on a busy machine.
