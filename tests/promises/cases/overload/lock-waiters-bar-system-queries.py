"""P51: an operator can look for the holder of an advisory lock, however many wait for that."""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        holder, *waiters = (c.pg() for _ in range(301))
        holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
        for nth, waiter in enumerate(waiters):
            waiter.pgconn.send_query(b"SET statement_timeout = 0; SELECT pg_advisory_xact_lock(1)")
            status, answer = c.ask("SELECT count(*) FROM pg_stat_activity")
            demand(status == 200, f"with {nth + 1} waiters: {answer}")
