# connectors/load-stops-at-a-given-up-open-line

**Found by** an independent check of the last mends.

**Showed.** A file was loaded with half a last line, and that line's mark was given up, but no row. Every later `load` says that the line has changed. The half's value stays, 2 for 200, and no later row is added (P56). `02dc40cf` does the same.

**Cause.** `Record::halves` in `load/identity.rs` knows only listed marks, so `Ready::all_of` does not see that the line has grown. [The fix for given-up marks](load-stops-at-a-given-up-mark.md) covers only those of cuts.

**Fix.** Open.

**Test.** The case, which is expected to fail.
