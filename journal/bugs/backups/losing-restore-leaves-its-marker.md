# backups/losing-restore-leaves-its-marker

**Showed.** Of two restores at once, the slower left its marker and a full temporary table, which barred backups to that place. An independent check of operations saw it.

**Cause.** It judged the names by an inventory from before its marker, and wrote the marker again after the other had dropped it.

**Fix.** It looks at the names again once it has left the marker, and never replaces a marker that is gone. If it is refused and the marker is gone, or all tables have their names, it clears its own work away. A name that a user has taken still leaves the restore unfinished, and its backup held.

**Test.** The case, and `a_restore_that_another_has_overtaken_leaves_nothing_behind`.
