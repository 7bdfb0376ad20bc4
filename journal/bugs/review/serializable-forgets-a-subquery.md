# review/serializable-forgets-a-subquery

**Found by.** An independent reading of the write path.

**Showed.** Two `SERIALIZABLE` transactions swapped two values, one by a subquery in `ON CONFLICT DO UPDATE`.

**Cause.** Each caller of the gateway had to pass on what its query had read, and this one did not.

**Fix.** The gateway itself records every read in the request. See [the design](../../statement-context.md).

**Test.** `postgres::statements::serializable_knows_every_key_and_subquery_that_a_write_has_read` in `end_to_end`.

**Cost.** None.
