# store/index-unproven

**Open.** What is left of [wrong-value-before-audit](wrong-value-before-audit.md). It takes a fault of memory while a segment is written, or a change to its index that CRC-32C cannot see.
A hash of the index would find only the second. For the first, the index and the totals would have to be worked out again from the proven rows. Neither has been built.

**Showed.** One `cluster_by` value in a segment's directory was changed, and the frame given a true checksum. A scan for that value then left its batch out, with no error.

**Cause.** A batch's digest covers its values. It does not cover the times and keys by which scans pass over units and tiles, the key index, or the totals that stand in for a tile's rows. What lies within a unit is hashed once it is coded, so only a fault before that escapes there. The index has just its checksums.

**Test.** `forgery::a_wrong_key_in_an_index_hides_no_rows_from_a_scan` in the store's suite, which is expected to fail. Wrong totals have no test, since they cannot be forged from outside the coder.
