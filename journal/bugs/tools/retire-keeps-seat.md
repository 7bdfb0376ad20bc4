# tools/retire-keeps-seat

**Showed.** With one of three voters down, `retire` of another said that it had left while it still voted. Once its machine went, the cluster was dead.

**Cause.** The steward removed a retiring member as soon as it held no partition.

**Fix.** It is removed only once neither the committed nor the newest membership of the ledger has it as a voter. One of the last three voters keeps its seat until its heir is current. `retire` says what it waits for.

**Test.** `layout::a_retiring_voter_stays_a_member_for_as_long_as_it_votes` in the ingest crate's `stories`. `the_third_voter_keeps_its_seat_until_its_heir_is_ready` in the ledger's `rules::tests`.

**Cost.** A retirement may wait for a dead voter. The reply gains `waiting_for`.
