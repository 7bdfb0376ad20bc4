# promises/give-up-revives-a-row-that-no-fill-takes

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · several faults · P49, D14

**Showed.** A keyed text column is retyped to `INT`, and a correction is then given up, so that an older "n/a" counts again. Every query of that column gets a 400, in 2 runs of 2. With a `CHECK` in place of the new type, the row that breaks it counts again, in 2 of 2. journal/fills-on-reading.md mentions the first.

**Cause.** A superseded row that fails a fill bars retractions, but crates/ledger/src/rules/state/give_up.rs:23 has no such bar. This is from reading.

**Fix.** It is open. This has been proposed: Refuse the give-up until the operator also lets those rows go, as for predecessors. Do the same for rows that break a later constraint.

**Test.** The case, which is expected to fail.
