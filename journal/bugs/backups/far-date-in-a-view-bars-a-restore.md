# backups/far-date-in-a-view-bars-a-restore

**Found by** an independent check of backups.

**Showed.** A view with a retention had folded a day of the year 10000. Its backup passed `--check`, and no table of it could be restored.

**Cause.** Restored rows went through the checks for new batches, which take only the years 1 to 9999.

**Fix.** A restore sends `Format::StoredArrow`, whose values are taken as they are if they have their column's type. `--check` decodes every file and compares its types with the table's.

**Test.** `backup::stored` in `end_to_end`, with a backup that 02dc40cf has made.

**Cost.** A restore decodes each file twice.
