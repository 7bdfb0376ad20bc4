# overload/serial-inserts-starve

**Found by.** An independent check.

**Showed.** Of 993 inserts by 150 sessions into a table with a `SERIAL`, 94 timed out after 10 s.

**Cause.** All raced for the counter, and each round had one winner at random.

**Fix.** A gateway's statements take turns, so only gateways race.

**Test.** `statements::a_crowd_of_inserts_gets_its_numbers_in_turn` in `queries`.

**Cost.** Each statement still takes a round of the ledger for its numbers.
