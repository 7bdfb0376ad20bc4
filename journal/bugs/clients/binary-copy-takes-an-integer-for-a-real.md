# clients/binary-copy-takes-an-integer-for-a-real

**Found by.** An independent check of the clients.

**Showed.** A binary `COPY` of 32-bit integers into a `DOUBLE PRECISION` column stored 230 as 3.2e-43.

**Cause.** Four bytes are read as a `REAL`, since a column does not remember which of the two it was declared as.

**Fix.** Four bytes that would be a subnormal or a NaN with a payload are refused, which covers every integer within eight million of zero but 0 and -4194304. A `COPY` of only larger integers is still misread, as PostgreSQL misreads it for a `REAL`. To end that, the catalog must keep the declared type, which changes the layout of every stored declaration and leaves older columns unknown. To refuse more values would bar true `REAL`s. **That is open:** clients/binary-copy-takes-a-large-integer-for-a-real.

**Test.** `postgres::statements::a_binary_copy_takes_no_small_integer_for_a_real` in `end_to_end`.

**Cost.** A true `REAL` below 1.2e-38 must be sent as text or in eight bytes.
