# writes/deleted-key-survives-an-equal-update

**Found by.** An independent check of writes through SQL.

**Showed.** A `DELETE` of a key committed and left its row, if a rival had meanwhile updated that row to the same values.

**Cause.** The commit validated the key's values at one snapshot, and removed its versions through an earlier one.

**Fix.** A removal of listed keys is raised to the validated snapshot. One by `WHERE` is raised if it still matches as many keys. If it has gained keys it stays, so that these are kept, and the commit fails if any `UPDATE` has come between, or if a spared version could outrank a row that the transaction adds.

**Test.** `corrections::a_deleted_key_loses_versions_that_left_it_the_same` and `many_deleted_keys_lose_them_too_and_new_keys_stay` in `queries`.

**Cost.** A `DELETE` of over 4,096 keys counts them twice more at its commit if the table has changed, and conflicts with any `UPDATE` if new keys match too.
