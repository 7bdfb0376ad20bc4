# retention/expiry-bars-a-look-back-at-history

**Showed.** In an independent check of retention, `as_of` of a bill of 300 days ago was a 410 once a row of 60 days ago had expired.

**Cause.** The ledger took all times below the watermark for lost.

**Fix.** From version 11 it [records the times](../../expired-times.md) that each rise takes.

**Test.** The case, and `expiry::an_expiry_bars_a_look_back_only_at_its_own_times` in the node's `queries`.
