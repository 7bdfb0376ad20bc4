# safety/rename-from-restoring

**Open.** Found by an independent check of the fix for safety/token-follows-the-name. No fix has been tried yet.

**Showed.** An admin renames `restoring_costs` to a name that a limited token lists, and that token reads it.

**Cause.** `Token::check_rename` takes every name that begins with `restoring_` for that of a restore.

**Test.** The case of this name.
