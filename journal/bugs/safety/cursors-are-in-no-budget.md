# safety/cursors-are-in-no-budget

**Open.** Found by an independent check of the fix for safety/sessions-are-in-no-budget. No fix has been tried yet.

**Showed.** About 60 idle sessions with 16 cursors each take a gateway of 512 MiB past 640 MiB.

**Cause.** `Transaction::bytes` counts the names of cursors, and not the rows that they have in hand, which outlast their timeout.

**Test.** The case of this name.
