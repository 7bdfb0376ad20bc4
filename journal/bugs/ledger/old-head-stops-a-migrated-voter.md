# ledger/old-head-stops-a-migrated-voter

**Open.** Nothing is lost, and the other nodes go on.

**Showed.** In a history that began on `febcaf38`, some files from before the upgrade were put back among a voter's migrated ones, as by a restore that breaks off.
The node then stopped at every start, with `the ledger on disk has format 5; I know 4`.

**Cause.** The migration's `is_old` judges a ledger by its `head` alone, if that can be read. `OldReplica::read` then meets a log of today's format, and fails.
A fix must take such a ledger for an empty one, which catches up before it votes. To skip the newer files would convert a ledger that lacks them.

**Way out.** Delete that one node's folder `ledger`, and start it.

**Test.** The case, which CI expects to fail. With `CONTROL=1` it takes the way out, and holds.
