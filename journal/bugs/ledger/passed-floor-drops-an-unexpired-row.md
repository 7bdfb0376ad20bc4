# ledger/passed-floor-drops-an-unexpired-row

**Showed.** An independent check of the fixes to restores found it. A batch came between two floors, and the watermark reached the lower one. Given up and resent, it was cut at the higher one (D89, P9).

**Cause.** That of [passed-floor-bars-a-resent-batch](passed-floor-bars-a-resent-batch.md).

**Fix.** The same.

**Test.** The case.
