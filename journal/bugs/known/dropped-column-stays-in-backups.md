# known/dropped-column-stays-in-backups

**Showed.** An independent reading of the promises found that a dropped column's values stay on the disks, and reach later backups. No query or fetch shows them, and sql.md says so.

**Cause.** A drop changes only the catalog. A batch's digest covers all its columns, and a restore checks it.

**Fix.** Open. To overwrite the column before the drop removes the values.

**Test.** The case.
