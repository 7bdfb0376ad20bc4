# writes/upsert-reads-two-snapshots

**Found by.** An independent check of writes through SQL.

**Showed.** Of 40 confirmed increments by `INSERT … SELECT … ON CONFLICT DO UPDATE` and a rival, 22 counted.

**Cause.** The source was read at one snapshot, and the keys were looked up and validated from a later one.

**Fix.** A write's first query pins the snapshot of all its reads. An `INSERT` of constants, or of a look back, is pinned to the snapshot at which it was planned. See [the design](../../statement-context.md).

**Test.** `statements::an_upsert_overwrites_nothing_that_its_source_has_not_seen` in `queries`.

**Cost.** Under `READ COMMITTED` too, such a statement now conflicts with a change of its keys while its source was read.
