# txn/bad-parse-commits-its-pipeline

**Found by** an independent check. Its lines of code are those of release 0.6.

broken promise · unusual use · P21, P36, D96

**Showed.** A pipeline has an `INSERT`, a `Parse` of `SELEC 1`, and a `Sync`. Both succeed, and the row is committed. PostgreSQL answers the `Parse` with 42601 and rolls the row back (2 of 2 runs). If the bad statement is also run, both roll back.

**Cause.** crates/postgres/src/extended.rs:94 only splits the text into statements. It is first parsed by `Describe` or `Execute`.

**Fix.** `Parse` has the statement's syntax checked, unless the next message binds it, or describes it as a query. So only a statement that is prepared for later costs a call to a sandbox.

**Test.** The case.
