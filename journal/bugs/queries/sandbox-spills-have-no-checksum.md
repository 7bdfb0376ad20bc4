# queries/sandbox-spills-have-no-checksum

**Showed.** An independent check of queries flipped a bit under a gateway's `sorts/`, and read a wrong sum through a cursor. A cut file shortened an export.

**Cause.** DataFusion spills plain Arrow streams.

**Fix.** The length and the checksum of each block of 128 KiB stay in memory, and a mismatch is `corrupt`.

**Test.** The case, and `a_damaged_spill_is_an_error_and_not_other_rows` in the tests of `sql`.

**Cost.** 16 bytes of memory for each block, and a hash on writing and on reading.
