# backups/undropped-view-bars-a-restore

**Showed.** `UNDROP` brought back a view whose schema had been dropped, so its name in `public` had over 63 bytes. Every restore stopped there. An independent check of operations found it.

**Cause.** Views and final names are declared through SQL, which checks names.

**Fix.** The restore makes the missing schema of such a name. To refuse the `UNDROP` would mend no backup that exists.

**Test.** The case, and `views_that_could_not_be_declared_anew_are_restored`.
