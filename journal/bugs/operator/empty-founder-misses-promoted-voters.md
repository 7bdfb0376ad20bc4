# operator/empty-founder-misses-promoted-voters

**Showed.** After a power loss, two promoted voters of five were left. A founder was started on an empty folder, as the runbook says. Requests advised `accept-loss`, but that did not end the wait. An independent check of operations found it.

**Cause.** Probably that of [promoted-voters-ledger-is-not-found](promoted-voters-ledger-is-not-found.md). It holds if a founder survives, or if the promoted voters have kept running.

**Fix.** That of [promoted-voters-ledger-is-not-found](promoted-voters-ledger-is-not-found.md).

**Test.** The case.
