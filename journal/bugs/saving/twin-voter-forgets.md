# saving/twin-voter-forgets

**Showed.** A frozen voter was started anew elsewhere, and then woke. Each process made a majority with one other voter, and confirmed batches were
lost.

**Cause.** Any process that said the node's id held its vote.

**Fix.** Each life of a replica claims a higher incarnation in the poll by which it returns, which meets every quorum. The others save it, and refuse
Raft's messages from or to an older one. A superseded life ends. If another process answers at its address the node exits, and otherwise it returns
like any suspect. A worker that hears from the ledger again exits if that knows it at
another address, or if another process answers at its own.

**Test.** `a_voter_whose_place_another_process_has_taken_confirms_nothing` and
`a_worker_that_wakes_after_another_process_has_taken_its_place_stops`, in the ledger's suite `cluster`.

**Cost.** About 6 bytes in each of Raft's messages, a small file on each replica, and one more poll for a voter that returns empty.
