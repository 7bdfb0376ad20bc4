# writes/serializable-forgets-on-conflict

**Found by.** An independent check of writes through SQL.

**Showed.** Two `SERIALIZABLE` transactions left a reading without its meter, after one had learnt from `ON CONFLICT DO NOTHING` that the meter existed.

**Cause.** A lookup of keys was not among the reads, and the commit checks only keys that are written.

**Fix.** A lookup becomes a read of its table whenever a key that it met is not written in the end: it is passed over, the statement fails, a savepoint takes it back, or the table is truncated or dropped. See [the design](../../statement-context.md).

**Test.** `postgres::statements::serializable_knows_every_key_and_subquery_that_a_write_has_read` in `end_to_end`.

**Cost.** Such a transaction fails beside any change of that table. Inserts and upserts that write all their keys still conflict only by key.
