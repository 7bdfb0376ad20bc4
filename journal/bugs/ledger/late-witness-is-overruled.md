# ledger/late-witness-is-overruled

**Open.** The voters' disks are those of a sound cluster that has lost power and whose other nodes are down, and nothing that answers tells the two
apart. Only a wait without limit would be safe. That would keep a sound cluster from ever starting while some workers are gone, and so from replacing
them or giving their batches up. An operator's word could end such a wait; that has not been built.

**Showed.** Two voters are put back from older copies while the third lagged, and every node that saw the later batches is paused. After some seconds
the ledger lists 5 of 20 confirmed batches.

**Cause.** A leader that cannot vouch for the ledger waits 3 s for all members, and 10 s for most replicas of each partition. Then it answers.

**Fix.** None for the time in between. As soon as one witness is back the ledger stops, nothing of that witness is deleted, and the steps of
ledger/two-voters-forget-unnoticed apply.

**Test.** The case of this name. `a_witness_that_comes_late_obeys_no_ledger_that_has_reused_its_snapshots`, in the ledger's suite `cluster`, tests
what happens when the witness returns.

**Cost.** None.
