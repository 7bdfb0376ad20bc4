# backups/load-drops-young-rows-at-a-passed-floor

**Showed.** An independent check of the fixes to restores found it. A restored table's watermark had reached its inherited floor. `load` called all rows of a new file too old, since one lay below that floor (P9, P56).

**Cause.** That of [passed-floor-bars-a-resent-batch](../ledger/passed-floor-bars-a-resent-batch.md).

**Fix.** The same.

**Test.** The case.
