# reads/failing-barrier-drops-the-bounds-of-estimates

**Found by** an independent check of the late fixes.

**Showed.** An estimate that was read through a barrier view whose condition computes a number was called `derived`. [The fix of such views](failing-barrier-answers-guesses.md) had caused that.

**Cause.** Their columns are hidden behind a call, and any call over an estimate lost its bound.

**Fix.** That call changes no value, so the bound passes through it.

**Test.** The case.
