# Testing SQL from end to end

**The problem.** A rollup, a pruned partition or a merge tree that is wrong gives a plausible number
and no error. Results written out by hand would cover a few dozen queries, and go stale with each new
shortcut.

**What we do** (`crates/node/tests/queries`). Real nodes run in one thread, on a simulated clock.

- Each script runs on one node, on nine in three sites, and on twelve with a fan-in of two. Every step
  also goes to a plain node that keeps no rollup, and the two must agree. A new shortcut needs one line
  in `SETUPS` to be forced on every test.
- Agreement alone would pass if rollups were never used. So a query that should fit must also read no
  byte from any disk. That check found a filter which passed a rollup over for no reason.
- Random tables, views and queries go to all those clusters, with the batches in another order for
  each, and the exact columns must have the same bits. Queries are bred from the views, since one drawn
  afresh would hardly ever fit.
- PostgreSQL is given the very same text. It rounds along the way, so `truth.sql` hides its sum of
  doubles, mean and variances behind aggregates that work in `NUMERIC`. Translating each query instead
  would not have carried over to `HAVING` and windows, and would have hidden the bugs in parsing.

**Can it fail?** Four bugs were planted, one at a time, and a script caught each: a window's edges not
scanned, a view's `WHERE` ignored, a bucket's origin ignored, and a rollup used for an older snapshot.

**Where PostgreSQL differs.** Of 3,600 random scalar expressions, 47 gave a difference or were refused
by both. None that we read was a bug of ours: −0 as text is `0`; `date_part('second', …)` is rounded
once, as PostgreSQL's `extract` is; and of two shortest spellings of a double we may print the other.

**Not covered.** The random tables have at most a few thousand rows, so their sketches are mostly exact.
`large.slt` goes past that once; the bounds themselves are tested in `summary`.
