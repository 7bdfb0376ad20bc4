# ledger/future-row-keeps-fast-time

**Open.** What is left of [founded-under-fast-clocks](founded-under-fast-clocks.md). No further fix has been tried. Only a table's own rows should bear out its limit.

**Showed.** An independent check founded a cluster under clocks that were 400 days ahead, made a table with a retention, and saved a row of a far future in another. With the clocks right again, the first table gave today's rows a 410.

**Cause.** The time is put back, but no limit comes down with it if any table has a row as new as the fast time, even one without a retention.
