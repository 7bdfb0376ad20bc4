# ledger/floor-bars-a-resent-replacement

**Showed.** An independent check of the fixes to restores found it. A given-up replacement with rows on both sides of a [floor](../../floors.md) got a 410 when it was resent (D89, P6).

**Cause.** Only a batch without any clause was cut at a floor.

**Fix.** A replacement is cut too. A batch that names an offset is not, and is taken without that clause.

**Test.** The case, and `a_given_up_replacement_is_cut_at_its_floor` in `end_to_end`.
