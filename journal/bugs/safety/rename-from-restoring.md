# safety/rename-from-restoring

**Showed.** Found by an independent check of the fix for safety/token-follows-the-name. An admin renames `restoring_costs` to a name that a limited token lists, and that token reads it.

**Cause.** `Token::check_rename` takes every name that begins with `restoring_` for that of a restore.

**Fix.** Only a name of the form that a restore gives, with the backup's checksum, is exempt.

**Test.** The test of renames in `scopes`, end to end, whose hidden table is called `restoring_secret`.

**Cost.** None.
