# retention/failed-fold-keeps-erased-values

**Showed.** An independent check of the core deleted a row whose fold had failed. Once the erasure was done, its value was still in a log of the view.

**Cause.** A fold that is not committed leaves dead copies in the state table's log, and an erasure looked only at its own table.

**Fix.** A worker reports an erasure only once it has also rewritten the logs of that table's views, after each copy that was uncommitted has been committed or dropped.

**Test.** The case, and `state_tables::an_erasure_reaches_an_abandoned_fold` in the node's `queries`.

**Cost.** One rewrite of those logs in each round.
