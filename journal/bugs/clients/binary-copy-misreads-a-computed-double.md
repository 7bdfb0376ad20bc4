# clients/binary-copy-misreads-a-computed-double

**Showed.** A review of [the fix for declared columns](binary-copy-takes-an-integer-for-a-real.md) found that a double made by `CREATE TABLE AS` still reads a large 32-bit integer as a `REAL`.

**Cause.** A query's result does not say whether a column is a `REAL`, so the new column is not marked.

**Fix.** Open. `ALTER COLUMN … TYPE DOUBLE PRECISION` marks it.

**Test.** The case, which is expected to fail.
