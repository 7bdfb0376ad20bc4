# backups/restored-floor-refuses-a-replayed-replacement

**Showed.** An independent check of the fixes to restores found it. A replaced batch had expired, and the retention had grown. After a restore, the replay of its replacement was a 404, though its rows counted (P4, P54).

**Cause.** Only the table's own watermarks told that a tombstone may have expired, and not the floor that it had inherited.

**Fix.** That floor counts too.

**Test.** The case, and `a_replacement_is_a_duplicate_under_an_inherited_floor` in `end_to_end`.
