# writes/repeated-insert-reads-an-old-snapshot

**Found by.** An independent check of writes through SQL.

**Showed.** `INSERT … ON CONFLICT DO NOTHING` met a key whose `DELETE` had been confirmed at another gateway, and added nothing.

**Cause.** A kept plan skipped the linearizable read, also for a keyed table.

**Fix.** Only an append to a table without a key skips it.

**Test.** `statements::a_repeated_insert_meets_no_key_that_was_deleted` in `queries`.

**Cost.** One more round trip to the leader for each repeated `INSERT` into a keyed table.
