# backups/finished-restore-is-called-undone

**Showed.** An independent check of operations lost the reply to a restore's last statement. The command said to run it again, and that run exited with 1 and `nothing was restored`, though all was (2 of 2 runs).

**Cause.** The last statement drops the only mark by which a run knows its own tables (crates/tallyfold/src/backup/restore.rs:447 and 170), and is sent only once.

**Fix.** If that statement fails, the restore looks whether the mark is gone, and otherwise repeats it.

**Test.** `tests/promises/cases/backups/finished-restore-is-called-undone.py`, and `a_restore_whose_last_reply_is_lost_ends_well`.
