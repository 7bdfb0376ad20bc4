"""P21: a text constant of a prepared statement keeps its value when the time zone changes.

CONTROL=1 keeps the zone.
"""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (days TEXT, ts TIMESTAMPTZ)")
        db.execute("PREPARE p AS INSERT INTO t VALUES ('{2026-01-02}'::text, '2026-01-01'::timestamptz)")
        if not os.environ.get("CONTROL"):
            db.execute("SET TIME ZONE 'Asia/Tokyo'")
        db.execute("EXECUTE p")
        rows = c.rows("SELECT days FROM t")
        demand(rows == [["{2026-01-02}"]], f"the text was stored as {rows}")
