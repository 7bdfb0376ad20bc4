# sessions/dead-gateway-keeps-temporary-views

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

broken promise · one fault · D3, P46

**Showed.** A gateway is killed and stays down. Its sessions' temporary views are still there after 75 to 90 s, in 3 of 3 runs. Such a view bars `ALTER COLUMN … TYPE` and a plain `DROP` of the table that it reads, though `information_schema` does not list it. Temporary tables stay too.

**Cause.** crates/node/src/leftovers.rs:40 lets others drop them only once their gateway has left the cluster, which takes an operator's `retire`.

**Fix.** From version 13 on, a gateway that has found a session's gateway [out of the voters' reach](one-cut-link-ends-live-sessions.md) in seven searches five seconds apart marks its temporary schema as ended in the catalog. Only then are its tables and views dropped. No statement is bound under a catalog with its session's mark, so no bare name passes to a permanent table. A gateway that returns ends such a session with 57P01, and removes the mark. So a gateway that is paused or cut off for over 30 s loses its sessions that have temporary tables. While any exist, each gateway probes theirs every five seconds.

**Test.** The case, and `starving::a_dead_gateways_temporary_views_go`.
