# backups/restore-stops-at-its-last-statements

It [was mended later](../promises/restore-stops-at-a-lost-reply.md).

**Showed.** `backups/keyed-restore-outlasts-faults` failed in the run of all cases on `1bc329cc`, at a load of 300. A gateway was killed while it had the restore's `ALTER TABLE … SET (retention = …)`, and the command stopped with the advice to run it again.

**Cause.** The statements that publish a restore go by names, so each is sent at most once. A blind repeat could rename a rival's table, or undo a retention that was set meanwhile. They take milliseconds on an idle machine, so the case's faults seldom meet them.

**The fix that is needed.** After a statement of unknown outcome the command should look at the catalog and go on, as a second run does.

**Test.** That case, unchanged. It meets the moment only by chance, so it cannot be listed as an expected failure.
