# resolver/replacements-pile-up-marks

**Found by** an independent check of the resolver. Its lines of code are those of release 0.6.

crash or hang · plain use · P51, P45

**Showed.** A batch of 200,000 estimates is corrected, and the correction is replaced again and again. The table keeps its size, and erasures run every few seconds. Yet a node of 256 MiB takes over 520 after 14 replacements (2 runs of 2), and grows on. The documented outside limit would kill it. With corrections of other meters it takes 94.

**Cause.** From reading, each replacement ends one mark of every old row, and begins another (crates/store/src/resolver/election.rs:190). resolver/sweep.rs:99 drops only the marks of rows that are gone, so ended ones stay for good. They are read and copied whole, as in `marks-of-a-large-batch-are-read-whole`.

**Fix.** A replacement keeps the old row's mark, and only names the new rival in it. The sweep drops the marks that ended before the erased snapshot, and pages are cut by key ([the design](../../limits-of-the-resolver.md)). After 24 replacements the node has taken 72 MiB. It costs nothing, and caches no longer hear of rows that began and ceased to count at one snapshot.

**Test.** The case, and `keyed::limits::corrections_that_come_and_go_leave_no_marks_behind`.
