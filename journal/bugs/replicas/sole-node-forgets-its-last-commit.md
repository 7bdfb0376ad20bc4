# replicas/sole-node-forgets-its-last-commit

**Found by** an independent check of storage and replication.

**Showed.** A single node lost power, came back with a flipped bit in the last frame of its ledger, and silently lacked a confirmed batch.

**Cause.** A bad last frame passes for a torn write, and the high-water mark was synced up to a second later.

**Fix.** A sole voter syncs its high-water mark before it publishes an entry. Stopping at any bad last frame would also have stopped it after a true torn write.

**Test.** `a_sole_voter_does_not_take_its_damaged_last_commit_for_a_torn_write`.

**Cost.** A second fsync for each tick of a ledger with one voter.
