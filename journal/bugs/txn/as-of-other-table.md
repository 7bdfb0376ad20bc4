# txn/as-of-other-table

**Showed.** With `as_of`, a name that had since passed to another table, view or column gave that one's rows.

**Cause.** Names are looked up in the newest catalog, and nothing recorded what they had stood for.

**Fix.** The catalog records when each name of a table or a view was last given up by another, and a table's history has its columns' former names. A look back refuses a name that it reads, also through a view, if that has passed since. So does the listing of an earlier snapshot. A fresh name keeps its past. The last 1,024 names that are out of use are remembered; a name that is taken after others have been forgotten counts as having passed then.

**Test.** `script::names` in the node's `queries` suite.

**Cost.** One field of the catalog. Renaming a column makes the table's materialized views anew, so their names cannot be used to look back past that. What names stood for before the upgrade was never recorded, and [is worked out as far as it can be](as-of-before-the-upgrade.md).
