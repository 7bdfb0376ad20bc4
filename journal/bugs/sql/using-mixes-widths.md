# sql/using-mixes-widths

**Showed.** After `USING (k)` of an `INT` and a `BIGINT`, `sum(k) / 2` gave 1 where PostgreSQL gives 1.5, and `to_hex(k)` had 32 bits.

**Cause.** The same as for using-mixes-kinds-of-time: the shared column kept the left side's type.

**Fix.** Such a query is typed a second time with a `BIGINT` there, and refused if any division or use of bits then differs.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** Such a query is typed twice. `sum(a.k) / 2` is refused too, since a planned query does not tell it from the shared column.

**Attack.** An independent check tried 26 expressions with either side first, and found no wrong value. The cost falls on a stored view too: one
with `sum(a.k) / 2` is refused until it is written with `ON`.
