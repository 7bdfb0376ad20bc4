# store/clean-stop-vouches-for-damage

**Showed.** By reading only. `benchmarks/clean-restart-reads-the-disk.py` found a damaged segment still on disk when the cluster was healthy: its batches were in the log by then, and the file was rewritten a second later.

**Cause.** In that second the file counted as neither lacking nor quarantined, so a clean stop would have vouched for it, and the next start would have left it to the scrubber.

**Fix.** A segment that waits to be rewritten withholds the note. So does one that waits only because half of it has expired, which costs that start a whole read.

**Test.** None. One try from outside missed the window.
