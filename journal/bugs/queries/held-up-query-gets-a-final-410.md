# queries/held-up-query-gets-a-final-410

**Found by** the simulation, seed 8000000.

**Showed.** A query of the newest snapshot that a fault had held up was ended by an erasure with `expired`, which tells a client not to ask again.

**Cause.** A gateway ends every result that holds an erasure up, and gave the code of a look back.

**Fix.** It gives `unavailable`, as for any stream that an erasure breaks off.

**Test.** The test of open cursors in `postgres/holdings.rs` now demands 58000 in place of 72000.
