# ledger/future-row-keeps-fast-time

**Showed.** An independent check founded a cluster under clocks that were 400 days ahead, made a table with a retention, and saved a row of a far future in another. With the clocks right again, the first table gave today's rows a 410.

**Cause.** The time was put back, but no limit came down with it if any table had a row as new as the fast time, even one without a retention.

**Fix.** Limits always come down with the time. To let a table's own rows bear out its limit would not have been enough, since one `INSERT` of `now()` under the fast clocks makes such a row.
A limit never falls below the floor, so no expired batch comes back.

**Test.** The case, and `clocks::a_table_with_a_row_from_those_fast_clocks_takes_the_rows_of_today` in the ledger's suite `cluster`.
The simulation's fading table took the limit for one that only rises. Once a clock has been behind, it now bounds an answer by the floors wherever it has not seen the limit of that very snapshot.

**Cost.** While most voters' clocks are over an hour slow, a table may take a batch that is too old. It expires when they are right again.
