# store/old-fingerprints-equal

**Open.** What is left of [equal-fingerprints](equal-fingerprints.md), whose fix is what was tried. A mark that 516628f wrote has only the old fingerprint, which both segments have, so nothing in the folder tells which it vouches for.
To trust no such mark would set aside every segment of a table that had an erasure, on all replicas at once.

**Showed.** Two segments of format 3, with 800 and 700 rows of one batch, have one fingerprint. If the earlier is put back in place of the later, the mark vouches for it, and its erased rows count again.

**Cause.** Their outlines are equal if two erasures left files of one size.

**Way out.** Put back no single file from before the upgrade. The risk ends once the worker has written the segment anew.

**Test.** `so_has_one_of_format_3` in `store/src/segment/index.rs`, which is expected to fail.
