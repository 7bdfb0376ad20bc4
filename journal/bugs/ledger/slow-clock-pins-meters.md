# ledger/slow-clock-pins-meters

**Found by** an independent check of the core.

**Showed.** One batch of live readings went through a gateway whose clock was a year behind. Its meters then never followed their new producer, whose batches were all saved in parts.

**Cause.** A node reserved a row's time for its key if that was ahead of its own clock, through twice the lead. A fast clock did the reverse: it reserved no row from the future, which then pinned all keys of its shard.

**Fix.** Routing goes by the voters' time. A node that takes keyed batches asks for it once a minute, and one batch then waits for that poll. Workers ask through a gateway, which takes version 13. A node that has never been told the time goes by its own clock. Reservations that were made before stay.

**Test.** The case, and `keys::one_wrong_clock_pins_no_meter` in ingest's `stories`, which tries both directions on a gateway and on a worker.
