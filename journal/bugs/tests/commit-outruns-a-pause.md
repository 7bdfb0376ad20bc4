# tests/commit-outruns-a-pause

**Showed.** `a_commit_that_cannot_reach_the_ledger_says_that_its_outcome_is_unknown` failed once in 36 runs on a loaded machine: the commit succeeded.

**Cause.** The test was at fault. It sent `SIGSTOP` and committed at once, but a process stops only when the thread that got the signal is scheduled, and its other threads acknowledged the commit meanwhile.

**Fix.** The harness returns from a `SIGSTOP` only once every thread of the process is stopped. The test's demands are unchanged.

**Test.** That test, in `end_to_end`.

**Cost.** None.
