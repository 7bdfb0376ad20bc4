# ledger/refusal-does-not-name-the-awaited

**Showed.** In seeds 6420169 and 6420297 of the simulation, the voters restarted without one site, and the cluster rightly waited. But a query's 503 said only that no majority had answered.
On real processes it showed whenever one of three voters was dead and another restarted.

**Cause.** While a voter has kept running, requests wait instead of being refused, and their timeout had the general message. A replica without a vote passed for such a voter.

**Fix.** Only voters count there, and a query that has waited in vain is told who is awaited.

**Test.** The case, and `requests_hear_who_is_awaited_though_a_replica_without_a_vote_has_kept_running`.
