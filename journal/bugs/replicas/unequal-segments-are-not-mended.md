# replicas/unequal-segments-are-not-mended

**Found by** reading, as a limit of [equal segments](../../equal-segments.md).

**Showed.** Workers of 256 and 512 MiB each lost 64 KB of a segment, in different places, and the third lost its disk. Ten of 40 batches were lost.

**Cause.** Pages are exchanged only between equal files, and these had blocks of different sizes.

**Fix.** A segment whose peers have other files gets [wide parity](../../wide-parity.md).

**Test.** The case, and `two_replicas_with_unlike_blocks_survive_large_holes`.

**Cost.** Half the size of each such segment, up to 4 MiB.
