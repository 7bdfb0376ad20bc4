# known/tested-large-text-is-refused

**Showed.** On a node of 256 MiB, `SELECT * … WHERE s LIKE 'x%'` over texts of 15 MB gets a 413 in a transaction that has written to their table. It is answered outside one.

**Cause.** The filter runs in a sandbox, over the union of committed and own rows, and so needs the whole text. That bars [stand-ins](large-row-refused-in-a-transaction.md) for its column.

**Fix.** Open. The filter and the projection would have to run only below that union.

**Test.** The case, which is expected to fail.
