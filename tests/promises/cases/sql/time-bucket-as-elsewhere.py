"""time_bucket puts a time into the bucket that DuckDB's does, for any width, origin and offset, and for days and months in a zone."""
import itertools

import duckdb

from lab import Cluster, case, demand

TIMES = ["1969-12-31 23:59:59", "1999-12-27 00:00:00", "2024-02-29 23:30:00", "2024-03-31 00:30:00", "2024-03-31 22:30:00", "2024-10-27 01:30:00", "2027-01-03 23:10:00"]
WIDTHS = ["1 day", "3 days", "1 week", "2 weeks", "1 month", "5 months", "1 year"]
OPTIONS = ["", ", TIMESTAMPTZ '2021-05-01 00:00:00+00'", ", INTERVAL '6 hours'", ", INTERVAL '-2 days'"]
ZONES = [", 'Europe/Zurich'", ", 'Asia/Kolkata'", ", 'America/St_Johns'"]


@case
def _():
    theirs = duckdb.connect()
    theirs.execute("SET TimeZone = 'UTC'")
    times = ", ".join(f"(TIMESTAMPTZ '{time}+00')" for time in TIMES)
    with Cluster(1) as c, c.pg() as ours:
        for width, option in [*itertools.product(WIDTHS + ["7 minutes", "5 hours"], OPTIONS), *itertools.product(WIDTHS, ZONES)]:
            call = f"time_bucket(INTERVAL '{width}', ts{option})"
            right, given = (db.execute(f"SELECT {call}::text FROM (VALUES {times}) t (ts) ORDER BY ts").fetchall() for db in (theirs, ours))
            demand(given == right, f"{call} gives {given}, not {right}")
