# query/range-ends-with-the-batch

**Showed.** `count(*) OVER (ORDER BY x RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING)` gave the rows whose `x` is NULL a count of only some of
the NULLs, and other aggregates erred likewise. It took over 8,192 rows at the gateway, or over 4 MiB of one key on a worker.
An independent check found it against PostgreSQL.

**Cause.** DataFusion's operator that works row by row takes a `RANGE` that ends at `n PRECEDING` to need no later row, and answers from the
batches that it has. But the frame of a NULL is all its peers, and so is that of a NaN, an infinity, or a double too large for `n` to change it.
An interval such as `'1 month -29 days'` also reaches ahead, in March.

**Fix.** For such a frame the operator is given batches that end only between peers, in both places where it runs (`peers.rs`).
An interval with a negative part is refused as the offset of a `RANGE`.

**Test.** `answers::what_follows_the_aggregate` in the `sql` suite, and `script::large` in the node's `queries` suite.

**Cost.** For such a frame, rows are copied once more, and all peers of a row must fit in memory, as they already must for a frame that ends at
`CURRENT ROW`. `'1 day -1 hour'` must be written `'23 hours'`.

**Attack.** An independent check asked some 160 windows, most over 20,000 rows, at the gateway and on workers, and compared them with PostgreSQL:
running sums, `lag`, `rank`, several windows at once, `DESC`, `NULLS FIRST`, `GROUPS`, `FOLLOWING`, NaNs and both zeros. The fix held, and 100,000
wide peers took no more memory at the peak than as many distinct rows. Both tests fail with `peers.rs` switched off, and the first also without the refusal.
It found one relative, [range-starts-after-its-end](range-starts-after-its-end.md).
