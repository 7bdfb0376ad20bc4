# known/one-dead-node-ends-deletes

**Open.** Nothing is lost. Deletions go on once the node returns, or another worker takes its place.

**Showed.** With one of three nodes dead, a table's 1,025th `DELETE` got a 429 for good. An independent check of the documents' limits repeated it.

**Cause.** The ledger keeps only so many deletions, and forgets none until every holder has erased them.

**Tried.** `b7533f32` finished a round without a holder that had been silent for `replace_after_ms`, once half of that room was taken. The case held. But such a holder must quarantine the whole table, so [it could no longer give back a last copy](../replicas/excused-holder-cannot-give-its-copies.md). That loss is worse than the refusal, so the change was undone.
A fix must let that holder offer the batches that no erasure has touched, whose digests the ledger still has.

**Test.** The case, which is expected to fail.
