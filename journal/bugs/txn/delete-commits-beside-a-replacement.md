# txn/delete-commits-beside-a-replacement

**Found by** an independent check. Its lines of code are those of release 0.6.

broken promise · unusual use · D60

**Showed.** A transaction deletes a meter's row in a table without a key, and is told `DELETE 1`. The producer then replaces that batch by one with a corrected value. The commit succeeds, and the meter still has its row (2 of 2 runs). clients.md promises 40001 if others have changed rows that it deletes, and gives that after an `UPDATE`. The result equals the order "delete, then replace", but the replacement was confirmed first.

**Cause.** crates/node/src/writes/validation.rs:345 looks for retractions only if the transaction overwrites. That is right for a pure retraction, and not for a replacement, which brings the row back.

**Fix.** It is open. This has been proposed: Fail also for a deletion if a batch of those times was replaced meanwhile, or if a batch that replaced one has rows that match.

**Test.** The case, which is expected to fail.
