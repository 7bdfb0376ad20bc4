# sql/series-of-numerics

**Showed.** `SELECT sum(n) / 2 FROM generate_series(1, 5) n` gives 7.5 instead of 7. `n / 2` over `generate_series(1::numeric, 3)` gives 0,
1, 1 instead of 0.5, 1, 1.5. Half of a sum of `ntile` gives 4.5 instead of 4.

**Cause.** Every series of numbers was a `BIGINT`, and so was `ntile`.

**Fix.** A series has the type that its arguments share, and `ntile` is an `INT`.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** Clients see `INT` where they saw `BIGINT`, and arithmetic on such a series overflows where PostgreSQL's does.
