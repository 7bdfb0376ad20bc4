# ledger/lease-change-fails-queries

**Showed.** In the simulation, seeds 4300107 and 4300112, a query got a 503 from a cluster that was `healthy`, just after slow links had become fast again.

**Cause.** Each replica of the ledger then [restarts with a shorter lease](slow-links-never-lead.md), and nothing can be read from it for half a second. A new query waited for that. One that was already running failed.

**Fix.** A statement that finds its gateway's replica restarting begins again, within its timeout. A listing, a stream that has sent rows, or a save that reads the replica in that half second can still get a 503 that may be retried. No seed has shown one.

**Test.** `leader_loss::links_are_fast_again` in the suite `queries`.

**Cost.** At a gateway whose replica keeps failing, a running statement waits as a new one does, where it used to fail at once.
