# backups/unread-hold-is-overwritten

**Showed.** An interrupted restore was run again and failed once to read its hold. It restored a later snapshot, and the next backup deleted the last copy of a purged table. An independent check of operations found it.

**Cause.** `held_for` took any error for no hold.

**Fix.** Such a restore fails, unless it needs no hold.

**Test.** The case, and `a_hold_that_cannot_be_read_keeps_every_file`.
