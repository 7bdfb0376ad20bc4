# writes/old-snapshot-lacks-an-added-default

**Showed.** In an independent check of writes, `REPEATABLE READ` gave NULL for a column that had since been added as `NOT NULL DEFAULT 1`.

**Cause.** An `UPDATE` fills the default in, and the old snapshot lacks that.

**Fix.** A query that reads such a column at an earlier snapshot is refused, as after a new type: with 40001, or a 400 under `as_of`. The history and `last_filled` already tell, so nothing new is stored.

**Test.** The case, and `an_old_snapshot_is_not_read_without_an_added_default` in `end_to_end`.

**Cost.** Only the last filled column is recorded, so one without a default that was added between the snapshot and it is refused too.
