# inputs/finished-portal-fails-its-transaction

**Showed.** An Execute after a portal's last row failed the transaction with 34000. PostgreSQL gives no rows.

**Cause.** A portal was dropped with its last row.

**Fix.** A query's portal stays, with its columns and without its result. At the limit of 16 portals the oldest finished one gives way, so a client that never closes them works as before. A write's portal is still dropped.

**Test.** The case, and `a_finished_portal_gives_no_rows_and_gives_way_to_new_ones` in `end_to_end`.
