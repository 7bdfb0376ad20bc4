# sessions/dead-gateway-keeps-temporary-views

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

broken promise · one fault · D3, P46

**Showed.** A gateway is killed and stays down. Its sessions' temporary views are still there after 75 to 90 s, in 3 of 3 runs. Such a view bars `ALTER COLUMN … TYPE` and a plain `DROP` of the table that it reads, though `information_schema` does not list it. Temporary tables stay too.

**Cause.** crates/node/src/leftovers.rs:40 lets others drop them only once their gateway has left the cluster, which takes an operator's `retire`.

**Fix.** It is open. This has been proposed: Drop them once their gateway has been silent for as long as breaks an advisory lock. Record that in the ledger, so that a gateway which returns ends those sessions. Otherwise their bare names would pass to permanent tables.

**Test.** The case, which is expected to fail.
