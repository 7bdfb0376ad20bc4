# ledger/only-witnesses-share-an-absent-site

**Open.** What is left of [late-witness-is-overruled](late-witness-is-overruled.md). No rule can mend it and also bring a sound cluster back unaided from a power
loss with one node or one site down. In both stories the same nodes answer, from the same disks, and say the same. Only the absent nodes differ. To wait for every member would
end it, and would have any dead worker keep a whole cluster down after each power loss, until an operator came.

**Showed.** Two of three voters are put back from older copies while the third lagged, and the only other node is cut off. After 3 s the ledger answers without the later batches.

**Cause.** The voters go on once most replicas of each partition have answered, if the absent nodes are one, or share one site of three, or are a minority of those that do not vote.
Nor can they wait for nodes that joined after the best of their disks was copied.
It takes that every node which answers has lost the batches or never heard of them. When a witness returns the ledger stops, and nothing of that witness is deleted.

**Test.** `forgetting::no_snapshot_lacks_a_batch_whose_only_witness_is_away`, in the ledger's suite `cluster`, is expected to fail.
