# operator/accepted-loss-is-called-a-failure

**Showed.** `cluster accept-loss` accepted a loss, said nothing for a minute, and exited with 1 and `Connection refused`. The operator is told neither that writes were undone and all tokens revoked, nor to start the nodes. Without any further fault it happened in 2 of 4 runs on six nodes, and it always did with one worker paused. An independent check of operations found it.

**Cause.** The leader replies only after it has told every worker. Meanwhile it, or the gateway, learns that it is outdated, and exits at once. Only a retired node lingers for its replies.

**Fix.** An outdated gateway replies at once, and an outdated replica stays for 250 ms, in which it gives no snapshot. A gateway that has applied the acceptance needs no reply from the leader.
That alone failed 11 of 100 simulated seeds: with a site absent, the voters that the acceptance restarts waited for it again, and only the command's retries had ended that. They now note whom the operator has excused, for one stop within 30 s (`an_accepted_loss_excuses_the_absent_for_one_restart`).

**Test.** The case. `a_ledger_that_was_abandoned_under_format_3_trusts_no_store_with_its_erasures` now demands the reply.
