# sessions/redone-update-breaks-its-connection

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

broken promise · plain use · P21, D10

**Showed.** A new connection's first statement is an `UPDATE` of 20,000 keys, beside an editor's corrections. It commits. Every later statement on that connection then fails with 22023, "session: not from an earlier answer", until `DISCARD ALL`. That was so in 2 of 2 runs. In a longer run, connections that had met it failed 5,347 statements.

**Cause.** crates/node/src/writes/commit.rs:33 gives the redone statement's answer the request's session, or an empty text if there is none yet. crates/postgres/src/session/control.rs:220 keeps that as what the connection has seen. By reading, an older connection is put back to its session from before the `UPDATE`.

**Fix.** The session of a redone statement is that of the last snapshot whose rows it has read, on both ports. A repeated statement starts from what its connection has seen by then. It costs nothing.

**Test.** The case, and `redoing::redone_keys_are_as_if_the_statement_had_come_last`, which uses each such session.
