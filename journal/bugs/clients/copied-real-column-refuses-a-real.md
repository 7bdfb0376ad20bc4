# clients/copied-real-column-refuses-a-real

**Showed.** A binary `COPY` refuses a `REAL` for a `REAL` column that `LIKE` or `AS` has copied (P21). `02dc40cf` takes it.

**Cause.** `crates/sql/src/compound.rs` declares the copy as `DOUBLE PRECISION`, which a column remembers since `02f1f3ef`.

**Fix.** `LIKE` copies the mark of a double. `AS` [follows each column to its source](binary-copy-misreads-a-computed-double.md).

**Test.** The case, and `a_binary_copy_takes_no_small_integer_for_a_real` in `end_to_end`.
