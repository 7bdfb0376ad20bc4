# backups/long-key-name-bars-a-restore

**Found by** an independent check of backups.

**Showed.** A view with a retention called a key by a name of over 63 bytes. Its backup could not be restored.

**Cause.** The restore declared the view's state table through SQL, which refuses such a name.

**Fix.** A restore hands each `TableSpec`, and each change to its columns, to the ledger as it is. The gateway checks only that the columns which the options name exist.

The same fixture has three folds under one identity, two of them with equal rows. A restore took those for a conflict or for a replay. It now gives each later twin a free identity, which depends only on the backup.

**Test.** `backup::stored` in `end_to_end`, with a backup that 02dc40cf has made.

**Cost.** This release's `tallyfold restore` needs a gateway of this release.
