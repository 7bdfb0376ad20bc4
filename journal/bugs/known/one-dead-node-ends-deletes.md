# known/one-dead-node-ends-deletes

**Showed.** With one of three nodes dead, a table's 1,025th `DELETE` got a 429 for good. An independent check of the documents' limits repeated it.

**Cause.** The ledger keeps only so many deletions, and forgot none until every holder had erased them.

**Fix.** Once half of that room is taken, a round finishes without holders that have been silent for `replace_after_ms`, if their partitions have quorums. It is `done` only with their word. Such a holder is then like one with an old disk, which the store already handles. To excuse it always would cost each long outage a whole new copy.

**Test.** The case, and `dead_nodes::nor_does_one_that_cannot_be_replaced` in the node's `queries`.

**Cost.** That holder fetches the table again, and needs space for both copies meanwhile.
