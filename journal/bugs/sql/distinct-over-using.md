# sql/distinct-over-using

**Showed.** Two sets of groups are joined by `USING` on an `INT` and a `BIGINT`, or on decimals of two widths. `SELECT DISTINCT` or `UNION`
over that gives the internal error "Invalid join key. Expected column".

**Cause.** Typing put casts into the keys of a join that was still marked as `USING`, for which DataFusion demands bare columns.

**Fix.** A typed join is always marked as `ON`.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
