# operator/given-up-batch-is-refused-by-its-offset

**Found by** an independent check. Its lines of code are those of release 0.6.

broken promise · several faults · D89, P54

**Showed.** A batch that was saved with `?from_offset=0` is lost, and the give-up names it. The same request is taken again if the batch was recent. If it had been sealed, it gets a 409, "the offset of producer "tail" is 5, not 0" (2 of 2 runs). By http.md the producer then reads on from that offset, so the rows stay lost. A restored table refuses it too, and gives a resent replacement a 404 (one run each). Without `from_offset` or `replaces` both are taken, which no page says.

**Cause.** crates/ledger/src/sealing/lookup.rs:168 drops the clause only for `SentAgain`. crates/ledger/src/sealing/given_up.rs:193 gives that only if it has the lost batch's record with its digest, which it lacks here.

**Fix.** The holders [keep the manifest](sealed-losses-cannot-be-resent-in-order.md), so the record is found. Where no record is left, as without a manifest or in a restored table, nothing shows that the batch is the same. The 409 and the runbook then say to send it without `from_offset`.

**Test.** The case, and `a_sealed_batch_from_an_offset_is_sent_again` in the suite `queries`.
