# backups/backup-after-an-accepted-loss

**Showed.** An independent check of operations backed up 101 batches, put the voters back to older disks and accepted the loss. Once new writes had passed the backup's snapshot, the next backup exited with 0 and deleted the files of the 100 forgotten batches (2 of 2 runs).

**Cause.** `generation_after_previous` (crates/tallyfold/src/backup/save.rs:179) tells a cluster that has gone back only by the numbers of snapshots, which are given out again. The manifest names no timeline.

**Fix.** The manifest names the ledger's timeline and how far it had come, and is replaced only by a cluster whose history has that. One of an earlier release is not replaced if a table has gained a loss of unknown size.

**Test.** `tests/promises/cases/backups/backup-after-an-accepted-loss.py`, and `a_cluster_that_went_back_keeps_no_file_of_its_other_history`, which now demands the refusal first.
