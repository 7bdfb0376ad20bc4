# The simulation demands timely expiry after a blackout

**Showed.** Seed 40000000, which `cargo test` runs, failed in one of its schedules with "edited is not answered, or its rows do not expire". Its story there was two blackouts, in each of which the ledger waited 30 s for a voter.

**Cause.** The test was wrong. When all voters' machines lose their power, the ledger's [time](../../../docs/operations.md#time) resumes from its last anchor, and rows expire late until an operator runs `set-time`. One such blackout puts it 31 s behind, so two put it over 60 s behind, and the audit waits for 60 s. The audit of lasting views had the same flaw.

**Fix.** If all replicas of the ledger have lost their power at one instant, both audits first set the time to the true one, as the manual says. They then demand the same expiry within the same 60 s, and no row may expire early. Runs without a blackout are judged as before, and no draw has changed.

**Test.** The seeds from 30,000,000 and 40,000,000 on, which log how far behind the time was.
