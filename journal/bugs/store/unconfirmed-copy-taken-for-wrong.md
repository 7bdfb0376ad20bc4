# store/unconfirmed-copy-taken-for-wrong

**Showed.** In an independent check, workers that were filling a shard during an erasure warned that `a holder may have other rows than were saved`. None had.

**Cause.** The warning came for every copy that was not taken. That includes a trimmed one which no holder confirms, as when an erasure overtakes a shipment.

**Fix.** It comes only for a copy that fails its digest, or that another holder contradicts. The same copies are taken as before.

**Test.** `a_copy_that_nobody_confirms_is_not_thereby_contradicted`, in `ingest/src/proof.rs`, checks that distinction. No test reads the log.

**Cost.** None.

**Attack.** An independent check compared the old and the new condition for each standing, and found that the same copies are taken. It filled replicas during erasures in [random stories](old-fingerprints-equal.md), but read no log either.
