# clients/binary-copy-takes-an-integer-for-a-real

**Found by.** An independent check of the clients.

**Showed.** A binary `COPY` of 32-bit integers into a `DOUBLE PRECISION` column stored 230 as 3.2e-43.

**Cause.** Four bytes were read as a `REAL`, since a column did not remember which of the two it was declared as.

**Fix.** A column that is declared `DOUBLE PRECISION` says so from version 11 on, and takes only eight bytes. The mark is a second bit in the stored byte of `is_time`, so no layout changes. To mark the `REAL` columns instead would have stopped sound programs that copy into an older one.

In any other column, four bytes that would be a subnormal or a NaN with a payload are refused. That covers every integer within eight million of zero but 0 and -4194304, and PostgreSQL misreads those too for a `REAL`. An older release stored the same declaration for both types, so nothing can tell them apart. `ALTER COLUMN … TYPE DOUBLE PRECISION` marks such a column, and rewrites no row.

**Test.** clients/binary-copy-takes-a-large-integer-for-a-real, and `a_binary_copy_takes_eight_bytes_for_a_double` and `a_binary_copy_takes_no_small_integer_for_a_real` in `end_to_end`.

**Cost.** A true `REAL` below 1.2e-38 must be sent as text or in eight bytes.
