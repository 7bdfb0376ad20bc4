# ledger/refusal-does-not-name-the-awaited

**Open.** It has no case on real processes.

**Showed.** In seeds 6420169 and 6420297 of the simulation, the voters restarted without one site, and the cluster rightly waited. But a query's 503 said only that no majority had answered.
That build did not seed tokio, and 2 of 64 more runs of those seeds failed alike. In both of those, the log named the awaited node and `cluster accept-loss`. The story ends at the message, so it did not try that command.

**Cause.** Not confirmed. While a voter is unheard and another says that it remembers, `inquiry.rs` lets requests wait instead of refusing them. Their timeout then has the general message.

**Fix.** None yet. A gateway could add `Ledger::why_waiting` to that timeout.
