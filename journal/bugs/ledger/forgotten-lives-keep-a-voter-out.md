# ledger/forgotten-lives-keep-a-voter-out

**Showed.** In the simulation, seed 7000062, a voter that had been away while a loss was accepted set its ledger aside, and then never caught up. The cluster served, and never became healthy.

**Cause.** It had polled a replica that still had the forgotten log, and learnt from it of later lives of the other voters than those now claimed. So it took their reports for those of superseded processes. Raft's messages tell their receiver that it has been superseded, but a poll did not, and a voter that has yet to return sends nothing else.

**Fix.** A poll names the newest life that its sender knows of the receiver. A replica that has been superseded then starts a new life, as it does for any other message.

**Test.** `a_voter_returns_that_has_heard_of_forgotten_lives_of_the_others`, in the ledger's suite `cluster`.

**Cost.** A few bytes in each poll. In this case the voters restart their replicas once, which pauses service for some seconds.
