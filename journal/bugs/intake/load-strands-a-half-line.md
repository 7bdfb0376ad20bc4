# intake/load-strands-a-half-line

**Showed.** An independent check of the ways in overlapped two loads of a growing file. A half line stayed, and every later load was refused.

**Cause.** A run sent later batches before its first new one had met the rival's.

**Fix.** All that follows a run's first new batch waits for it.

**Test.** The case, and `load::again::a_run_saves_nothing_beyond_a_rivals_half_line` in `end_to_end`.

**Cost.** One round trip for each file.
