# tools/backup-meets-a-purge

**Showed.** While jobs made scratch tables and dropped them with `PURGE`, 38 of 60 backups ended at once with "table 93 has been dropped". A restore asks for the same outline.
With a slower job whose tables had rows, one backup of two gave up after ten snapshots.

**Cause.** The outline reads one table after another, and failed if one had gone meanwhile. The parts of the oldest tables were written first, so a short-lived table had to outlive all the rest of the backup.

**Fix.** The gateway begins such an outline again at a later snapshot. The youngest tables are described and written first.

**Test.** `given_up::an_outline_outlasts_a_purge_and_begins_with_the_youngest_table`, in the node's `queries`.

**Cost.** None. [What was left](backup-outrun-by-purges.md) was mended later.

**Attack.** An independent check read it. The outline begins again only if the ledger has moved on, and the manifest keeps its tables in their former order. It found nothing.
