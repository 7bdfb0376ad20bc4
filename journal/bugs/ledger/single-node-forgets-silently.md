# ledger/single-node-forgets-silently

**Showed.** A single node whose log was cut in half listed 17 of 40 confirmed batches, and later counted them as complete.

**Cause.** A missing tail looks like a torn write, and a sole voter believed itself.

**Fix.** Each life of a leader draws an era, and every replica and worker keeps the newest era and snapshot that it has seen in `witness`. The node is
its own witness, as in ledger/two-voters-forget-unnoticed, and answers nothing until the ledger is put back or the loss is accepted. The witness is
written just after an entry is applied and synced within a second, so a cut of only what came in the last moment before a crash can pass.

**Test.** `a_single_node_whose_log_is_cut_stops_until_it_has_it_back`, in the ledger's suite `cluster`, and
`a_node_whose_ledger_has_forgotten_stops_and_keeps_the_rest_once_that_is_accepted`, end to end.

**Cost.** See ledger/two-voters-forget-unnoticed.
