# backups/deletions-are-not-synced

**Showed.** After a power loss of the destination, a purged table's files were back. An independent check of operations saw it.

**Cause.** The library syncs what it writes, but not what it deletes.

**Fix.** The nearest folder that is left is synced after each deletion, also of holds.

**Test.** The case, which watches the calls, and `a_deletion_is_synced_in_the_nearest_folder_that_is_left`.
