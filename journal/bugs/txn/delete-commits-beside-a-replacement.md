# txn/delete-commits-beside-a-replacement

**Found by** an independent check. Its lines of code are those of release 0.6.

broken promise · unusual use · D60

**Showed.** A transaction deletes a meter's row in a table without a key, and is told `DELETE 1`. The producer then replaces that batch by one with a corrected value. The commit succeeds, and the meter still has its row (2 of 2 runs). clients.md promises 40001 if others have changed rows that it deletes, and gives that after an `UPDATE`. The result equals the order "delete, then replace", but the replacement was confirmed first.

**Cause.** crates/node/src/writes/validation.rs:345 looks for retractions only if the transaction overwrites. That is right for a pure retraction, and not for a replacement, which brings the row back.

**Fix.** If any batch was replaced since a deletion whose client has heard of it, the commit counts whether some of the deletion's rows have gone, and then fails with 40001. That takes three queries. A lone `DELETE` that has not answered yet still counts as having come first, so replacements cannot starve it.

**Test.** The case.
