"""P56, D45: a rotated file that is now read otherwise is not loaded again, also if its rows have been rewritten since.

CONTROL=1 makes an alteration that rewrites nothing.
"""
from _connectors import CONTROL, count, must, tool, write
from lab import Cluster, case, demand

CHANGES = {
    "ALTER TABLE t ADD source TEXT DEFAULT 'export'": ["--zone", "Europe/Berlin"],
    "UPDATE t SET ts = ts - interval '1 hour'": ["--zone", "Europe/Berlin"],
    "ALTER TABLE t ALTER kwh TYPE TEXT": [],
}


@case
def _():
    with Cluster(1) as c:
        counts = []
        for change, flags in CHANGES.items():
            c.pg().execute("DROP TABLE IF EXISTS t; CREATE TABLE t (meter INT, ts TIMESTAMP, kwh DECIMAL(8,3))")
            file = write(c, "readings.csv", "meter;ts;kwh", "1;2026-01-05 10:00;0,25", "2;2026-01-05 10:00;1,5")
            must(c, "load", "t", file)
            c.sql("ALTER TABLE t ADD source TEXT" if CONTROL else change)
            tool(c, "load", "t", file.rename(c.folder / "readings.csv.1"), *flags)
            counts.append(count(c, "t"))
        demand(counts == [2, 2, 2], f"a file of 2 rows has become {counts}")
