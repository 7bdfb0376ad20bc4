# txn/updated-row-is-read-under-two-keys

**Found by** an independent check of the clients.

**Showed.** A transaction updated a row, and another then changed that row's key. The first read the row under both keys.

**Cause.** It is that of [the half commit](own-update-hides-half-of-a-commit.md).

**Fix.** The same.

**Test.** The case.
