# backups/costly-view-bars-a-restore

**Showed.** A view that had just been cheap enough to plan stopped 3 of 5 restores with a 413. An independent check of operations had suspected it.

**Cause.** The restore held it to the limit of a new view, in measured time.

**Fix.** While a restore is unfinished, a view may take twenty times that: five for a table that has gained columns, and four for a slower machine.

**Test.** The case, and `views_that_could_not_be_declared_anew_are_restored`.
