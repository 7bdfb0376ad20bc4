# txn/isolation-ignores-names

**Showed.** After two tables had swapped names, `REPEATABLE READ` read both under one name, and `SERIALIZABLE` committed what it had computed from the old one.

**Cause.** The rows were pinned and checked, but not the names.

**Fix.** A pinned snapshot refuses with 40001 what `as_of` refuses, judged by the committed catalog, so a transaction's own renames do not count. A serializable commit has a step that fails if a name which it has read has been given up, or a column under it renamed.

**Test.** `catalog::a_pinned_snapshot_refuses_a_name_that_has_passed` in the node's `queries` suite. `a_serializable_transaction_fails_if_a_name_that_it_has_read_changes_its_meaning` in the `end_to_end` suite.

**Cost.** One more kind of step in the ledger's log.
