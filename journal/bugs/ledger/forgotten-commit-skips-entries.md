# ledger/forgotten-commit-skips-entries

**Showed.** In an independent check (seed 902825), two of three gateways went on saying that the ledger had forgotten, long after the loss was accepted. They had the same
log as the leader, and had never applied some of its entries. Any entries could have been skipped in this way, so their answers could have been wrong.

**Cause.** The third voter had heard from a heartbeat how far the log was committed, but had not got the entries. The other two were put back, and forgot them. It then led,
and passed that id on. openraft compares ids by their ballots first, so the followers took it for one within their logs, applied through its index what little they had,
and never applied the entries that later came to stand there. The library checks this only in debug builds. It is probably the assertion that
[an earlier attempt](two-forks-stop-accept-loss.md) met.

**Fix.** A follower heeds a leader's word on what is committed only if that names an entry of the leader's own. Besides, a replica that is handed any entry but the next one
ends its life, and so begins again from its checkpoint.

**Test.** `forgetting::a_commit_that_is_known_only_by_its_number_makes_nobody_skip_entries`, in the ledger's suite `cluster`. On real processes it is a race, so there is no case.

**Cost.** After an election, followers apply the last leader's entries up to a round trip later.
