# connectors/load-stops-at-a-given-up-open-line

**Found by** an independent check of the last mends.

**Showed.** A file was loaded with half a last line, and that line's mark was given up, but no row. Every later `load` says that the line has changed. The half's value stays, 2 for 200, and no later row is added (P56). `02dc40cf` does the same.

**Cause.** `Record::halves` in `load/identity.rs` knows only listed marks, so `Ready::all_of` does not see that the line has grown. [The fix for given-up marks](load-stops-at-a-given-up-mark.md) covers only those of cuts.

**Fix.** The given-up marks of a line count like the listed ones.

**Test.** The case, and `half_a_line_is_replaced_though_its_mark_was_given_up` in `end_to_end`.
