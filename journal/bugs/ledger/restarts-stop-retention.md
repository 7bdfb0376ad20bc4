# ledger/restarts-stop-retention

**Showed.** An idle table never expired while its nodes were restarted in turn.

**Cause.** The time that had been seen to pass was kept only in each process's memory.

**Fix.** [The ledger's time](../../retention.md#clocks) is the machines' uptime plus offsets in the log, and a voter that has booted takes its offset from the others.

**Test.** `clocks::restarts_in_turn_delay_no_expiry` in the ledger's suite `cluster`.

**Cost.** That of [retention-future-row](retention-future-row.md).
