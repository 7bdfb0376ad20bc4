# sql/window-ordered-by-a-time

**Showed.** `rank() OVER (ORDER BY ts::time)` gives the internal error "Cannot run range queries on datatype". So does a `BYTEA` or a record
as the key.

**Cause.** DataFusion has no `RANGE` over these types, and that is the default frame.

**Fix.** A `RANGE` without offsets over such a key is written as the same `GROUPS`. One with an offset is refused.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
