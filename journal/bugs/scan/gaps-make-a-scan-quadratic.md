# scan/gaps-make-a-scan-quadratic

**Showed.** A query that keeps every other time of twelve sensors with missed samples took 15 s over 500,000 rows, and could not be cancelled.

**Cause.** For each run of wanted rows, the reader walked all the gaps of its series.

**Fix.** The gaps are sorted, so a run's first is found by bisection, and the walk ends with the run. Runs count as work.

**Test.** `a_run_is_found_among_many_gaps_without_a_walk_through_them`, in `codec/src/block/presence.rs`.

**Cost.** None.
