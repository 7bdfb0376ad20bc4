# tools/failed-stat-taken-for-absence

**Showed.** By reading, after [backup-keeps-unexamined-part](backup-keeps-unexamined-part.md), and then by a test: `tallyfold certs` wrote a new root token over one that it could not examine.

**Cause.** `Path::exists` says no on any error. In the same way `cluster up` could write a new plan over its own, a node could show the wrong certificate or keep a witness that it had to delete, and the ledger could open its index without checking the list of tables.

**Fix.** All of them fail on such an error.

**Test.** `security::certs::tests::a_root_token_that_cannot_be_examined_is_not_replaced`. The others have none of their own.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix, and searched the crates for errors that are taken for absence. It found [unlisted-set-aside-taken-for-empty](unlisted-set-aside-taken-for-empty.md).
The store's marker of its format counts as none if it cannot be read, which is [made harmless](../store/unreadable-marker-hides-later-format.md).
