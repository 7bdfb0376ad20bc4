"""P21, P65: a materialized view with a join that was made and is read in Tokyo has the same days after the upgrade, or is refused.

EARLIER names the binary of 02dc40cf. CONTROL=1 names the zone in the view.
"""
import os

import psycopg

import lab
from lab import Cluster, case, demand

THIS, EARLIER = lab.BINARY, os.path.realpath(os.environ["EARLIER"])
DAY = "(ts AT TIME ZONE 'Asia/Tokyo')::date" if os.environ.get("CONTROL") else "ts::date"
DAYS = "SELECT day::text, wh FROM days ORDER BY 1"


def in_tokyo(c):
    db = c.pg()
    db.execute("SET TIME ZONE 'Asia/Tokyo'")
    return db


@case
def _():
    lab.BINARY = EARLIER
    with Cluster(1) as c:
        db = in_tokyo(c)
        db.execute("CREATE TABLE readings (meter INT, ts TIMESTAMPTZ, wh INT); CREATE TABLE customers AS SELECT 1 AS meter")
        db.execute("INSERT INTO readings SELECT 1, TIMESTAMPTZ '2026-10-31 00:00+00' + h * interval '1 hour', 10 FROM generate_series(0, 23) h")
        db.execute(f"CREATE MATERIALIZED VIEW days AS SELECT {DAY} AS day, sum(wh) AS wh FROM readings JOIN customers USING (meter) GROUP BY 1")
        before = db.execute(DAYS).fetchall()
        c.kill("n0")
        lab.BINARY = THIS
        c.start("n0")
        c.healthy(30)
        try:
            after = in_tokyo(c).execute(DAYS).fetchall()
        except psycopg.errors.FeatureNotSupported:
            return
        demand(after == before, f"the view had {before}, and has {after}")
