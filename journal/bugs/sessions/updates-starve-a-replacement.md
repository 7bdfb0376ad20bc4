# sessions/updates-starve-a-replacement

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

crash or hang · plain use · D76, P30, P31

**Showed.** A hundred clients each keep updating up to eight keys of their own. A retraction or a replacement of other keys then gets a 503 after 30 s, in 3 of 3 runs. A plain batch takes 0.4 s. With 64 clients of one key each, none waited long.

**Cause.** Locks on different keys overlap in time, so one is always held. Only a plain batch records its refusal (crates/ledger/src/rules/state/lock.rs:22), which makes gateways pause their locks. `may_retract` (retract.rs:90) and `must_wait` (lock.rs:35) record none. So a transaction without checked keys starves too.

**Fix.** From version 13 on, one function of the ledger finds that a lock keeps a retraction, a replacement or a transaction waiting, and records the refusal as that of a batch is. Gateways then take no new lock on the table until the command has had its turn. Each such refusal pauses the table's updates for a tick and a quarter.

**Test.** The case, and `starving::overlapping_locks_let_other_writes_through`.
