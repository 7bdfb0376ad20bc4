# tools/load-overtaken-last-line

**Showed.** Two loads of a growing file overlap. One saves all ten rows as a batch. The other has read five rows and a line without its line break. Its five are refused, but its line is saved, and so counts twice.

**Cause.** Overlapping runs are kept apart because their batches collide on a `seq`. Since the fix for tools/load-half-line, a run may have a batch that begins where no other run would cut, and it sent that together with the one before. A cut that an interrupted run has marked had the same effect.

**Fix.** A batch that begins at no regular place waits until the one before it is saved. Every other run must then cut there too, or is refused.

**Test.** `load::again::a_run_that_is_overtaken_saves_no_last_line_beside_the_other_runs_batch`, end to end.

**Cost.** One more round trip for such a batch.
