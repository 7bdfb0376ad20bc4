# backups/restore-bars-retractions-after-a-check

**Showed.** An independent check of operations found it. A keyed table got a `CHECK` as `NOT VALID`, and its bad row was corrected later. The source took retractions as before, but after a restore every batch of the backup got a 409 (P54, D69).

**Cause.** Every restore ran the [search](../operator/earlier-table-revives-a-forbidden-row.md) that is meant for constraints from before version 11. That cannot tell which are `NOT VALID`.

**Fix.** A manifest says whether its cluster used version 11. Its bars are then restored as they are, and nothing is searched. `finalize` and the restore of an earlier backup still bar such a table, since nothing records how its constraint came.

**Test.** The case, and `a_check_that_is_not_valid_bars_no_retraction_after_a_restore` in `end_to_end`.

**Cost.** A backup that begins before `finalize` has ended its search lacks that bar, as its cluster does then.
