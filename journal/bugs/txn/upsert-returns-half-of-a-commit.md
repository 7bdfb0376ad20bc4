# txn/upsert-returns-half-of-a-commit

**Found by** an independent check of the core's fixes.

**Showed.** The [half commit](own-update-hides-half-of-a-commit.md) still showed in the `RETURNING` of an `INSERT … ON CONFLICT DO UPDATE`.

**Cause.** An upsert looks its keys up by itself, and lays the transaction's rows beside them without planning a query.

**Fix.** It makes the same check once, before its first rows.

**Test.** The case.
