# A large DELETE revives an outranked version

**Showed.** A transaction deleted a meter's keys, all at version 2. Before its commit a late batch brought version 1 of one, which did not count. After the commit that row counted (P28, D12), though sql.md says that a `DELETE` takes such versions. It takes over 100,000 keys, or over 4,096 if a new key matches the `WHERE` too.

**Cause.** `check_all` in crates/node/src/writes/validation.rs raises a deletion to the checked snapshot only if its keys were read, and one by `WHERE` only if it has gained no key. Otherwise it fails the commit only if the transaction also adds rows, or an `UPDATE` has come between.

**Fix.** With a `version_column`, such a commit counts the superseded rows that match its `WHERE`, at the statement's snapshot and at its own. If they differ it gets a 40001. New keys still pass, so a feed does not starve it. It needs version 11.

**Test.** The case, and `corrections::no_large_delete_lets_an_outranked_version_count` in `queries`.

**Cost.** If a batch with the same times has come meanwhile, the commit streams a constant for each matching row, also under the table's lock.
