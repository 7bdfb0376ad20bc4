# overload/each-round-of-states-reads-all-history

**Found by** an independent check of [sorted elections](../../sorted-elections.md), which had caused it.

**Showed.** A round of 40,000 states took 0.10 s of CPU at first, and 1.36 s after 150 rounds. It had taken 0.08 s throughout.

**Cause.** The sort read every version ever stored. The searches before it had begun with the newest rows, and stopped once each key was found.

**Fix.** The sort reads four earlier rows for each key. Keys that it has not found are searched for, or, if they are many, sorted with four times as many rows.

**Test.** The case, and `a_large_round_of_states_does_not_read_the_earlier_ones`.
