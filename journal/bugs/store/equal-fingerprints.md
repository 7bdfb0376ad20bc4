# store/equal-fingerprints

**Showed.** An independent check erased rows of one compressible batch twice, which gave two segments of one size. The earlier was put back, and 800 rows were counted where 700 were left.

**Cause.** A segment's fingerprint covered only its outline, and a trimmed batch keeps its weight.

**Fix.** The outline now ends in a checksum of the list of batches, which has their rows.

**Test.** `a_segment_with_fewer_rows_has_another_fingerprint_even_if_it_is_as_long_and_as_heavy`, in `store/src/segment/index.rs`.

**Cost.** Eight bytes in each segment. Older segments are read as they are, and two of those [may still pass for each other](old-fingerprints-equal.md).
