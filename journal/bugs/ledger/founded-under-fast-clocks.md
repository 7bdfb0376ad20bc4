# ledger/founded-under-fast-clocks

**Showed.** An independent check of the ledger's new time founded a cluster under clocks that were 400 days ahead, and put them right. A later jump of 60 days expired a new row, and a table from the first phase refused today's rows. An upgrade under such clocks emptied a table at once.

**Cause.** The first anchor trusted the wall clocks for good. Once the ledger's time was ahead, only the wall clocks held expiry back.

**Fix.** An anchor puts the time of retention back when most wall clocks are over an hour behind it, and the leader anchors as soon as the clocks jump. That is taken back if they return to where they were and a row is as new. A first form of this fix let any such row prevent the putting back, which the same check broke (ledger/founded-ahead-with-a-future-row), and never took it back (ledger/slow-clocks-delay-retention-for-good). Limits come down with the time ([future-row-keeps-fast-time](future-row-keeps-fast-time.md)). An upgraded ledger begins at the earliest time that its tables with a retention show, and keeps its dropped tables another day.

**Test.** `clocks::a_time_that_began_under_fast_clocks_is_put_back_with_them` and the three after it in the ledger's suite `cluster`, and `an_upgrade_under_fast_clocks_expires_and_purges_nothing` among its rules' tests.

**Cost.** After an upgrade, expiry is late by up to a step and the time that the cluster was stopped. After most clocks of a cluster that has had no row for an hour were slow, it is late until the next row comes. `clock_gap_s` shows both, and `tallyfold cluster set-time` ends them.
