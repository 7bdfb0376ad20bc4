# ledger/unreadable-witness-taken-for-none

**Showed.** A single node's `ledger` and `shards` were put back from a copy, and reads of its `witness` failed for a second at its start. It counted and listed 20 of 40 confirmed batches, as complete, and went on
doing so once the disk had recovered.

**Cause.** Any error in reading a witness counted as no file. The node then wrote over the only proof of the loss. A replica likewise answered an inquiry for a worker whose witness it could not read.

**Fix.** Only a missing or damaged file counts as none. A node that cannot read one does not start, and names it. A replica gives no answer, and so counts as absent.

**Test.** `forgetting::a_witness_that_cannot_be_read_is_not_taken_for_none` and `a_replica_does_not_speak_for_a_worker_whose_witness_it_cannot_read`, in the ledger's suite `cluster`.

**Cost.** A bad sector in a witness keeps its node from starting until an operator removes that file.

**Attack.** An independent check saw both tests fail without the fix. A missing, cut or rotten witness still counts as none, so wiped disks and upgrades start as before. It found no safe way to go on unaided:
a wiped disk has no rows, but this one has, and only its witness says for certain whether the ledger still knows them. Both slots share a page, so a bad sector takes both. The node is absent, as P42 allows.
