# upgrades/earlier-give-up-leaves-null-rows

**Found by** an independent check. Its lines of code are those of release 0.6.

wrong answer · several faults · P61, P49, D1, P65

**Showed.** In 0.5 a keyed table's column is retyped, and the rewritten batches are lost and given up. After the upgrade and `finalize`, the four older rows still count, with NULL in a `NOT NULL` column. Sending their batches again is a duplicate, and mends nothing. The case needs `EARLIER`.

**Cause.** crates/ledger/src/sealing/predecessors.rs:54 seeks predecessors only for a loss that is still to be given up. Nothing looks at losses that 0.5 recorded.

**Fix.** It is open. This has been proposed: For a keyed table with a recorded loss at its last rewrite, have the list of lost batches show the predecessors that are left, and `problems` name it, so that `give-up --predecessors` takes them. Or keep rows from before the last rewrite from counting.

**Test.** The case, which is expected to fail.
