# backups/restore-loses-a-mended-revived-value

**Found by** an independent check of [the fix for revived rows](../promises/give-up-revives-a-row-that-no-fill-takes.md), which had caused it.

wrong answer · several faults · P8, P53, P54

**Showed.** A revived row read as NULL, and `USING coalesce(wh, 100)` mended it. Queries showed 100, but a backup had NULL. A second give-up turned it into NULL in queries too.

**Cause.** A fetch and a backup took a failure anywhere in a chain of fills for a NULL at its end. Queries put the NULL at the last fill that a loss had left unproven.

**Fix.** The NULL always arises at the fill that fails, and later fills go on from it. A table with fills has them compiled once more for fetches and backups.

**Test.** The case, and `backups/second-give-up-blanks-a-mended-value`.
