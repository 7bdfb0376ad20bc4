"""A gateway that hears no other voter sends a query away only if the query has not itself asked to wait."""
# Nightly: it takes longer than a few seconds.
import time

import psycopg

from lab import Cluster, case, demand

TIMEOUT_S, SQL = 8, "SELECT count(*) FROM t"


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        session = c.pg()
        session.execute(f"SET statement_timeout = '{TIMEOUT_S}s'")

        def over_http(**options):
            demand(c.ask(SQL, timeout_ms=1000 * TIMEOUT_S, **options)[0] == 503, "no 503 without a quorum")

        def in_session(setting):
            session.execute(setting)
            try:
                session.execute(SQL)
            except psycopg.Error:
                return
            demand(False, "an answer without a quorum")

        c.pause("n1", "n2")
        for what, ask, waits in [
            ("a request without the option", over_http, False),
            ("a request that says wait", lambda: over_http(on_unreachable="wait"), True),
            ("a new session", lambda: in_session("SHOW on_unreachable"), False),
            ("a session that has set wait", lambda: in_session("SET on_unreachable = wait"), True),
            ("a session that has reset it", lambda: in_session("RESET on_unreachable"), False),
        ]:
            began = time.monotonic()
            ask()
            took = time.monotonic() - began
            demand((took >= TIMEOUT_S) == waits, f"{what} was refused after {took:.1f} s of {TIMEOUT_S}")
        demand(session.execute("SHOW on_unreachable").fetchone() == ("wait",), "the default is not shown as wait")
        c.resume("n1", "n2")
