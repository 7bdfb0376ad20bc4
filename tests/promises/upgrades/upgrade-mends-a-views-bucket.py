"""P65, D25: a lasting view whose day begins in a skipped hour keeps all its rows through an upgrade, and has one
group for each day whose rows expire afterwards.

EARLIER names the binary of bb7305f1. CONTROL=1 asks for days that begin after that hour.
"""
from _releases import CONTROL, EARLIER, THIS, use

from lab import Cluster, case, demand, until

DAY = f"""time_bucket('1 day', ts, 'Europe/Zurich', "offset" => interval '{210 if CONTROL else 150} minutes')"""


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        for year in range(2020, 2025):
            c.sql(f"CREATE TABLE t{year} (ts TIMESTAMP) WITH (time_column = 'ts')")
            c.sql(f"CREATE MATERIALIZED VIEW v{year} WITH (retention = 'forever') AS SELECT {DAY} AS day, count(*) AS n FROM t{year} GROUP BY 1")
            c.sql(f"INSERT INTO t{year} SELECT TIMESTAMPTZ '{year}-03-22 12:00+00' + i * interval '15 minutes' FROM generate_series(0, 1151) i")

        def expire(year):
            c.sql(f"ALTER TABLE t{year} SET (retention = '1 day')")
            demand(until(lambda: c.rows(f"SELECT count(*) FROM t{year}") == [[0]], 60), f"the rows of {year} do not expire")

        expire(2020)
        use(THIS)
        for year, nodes in enumerate([c.nodes, ["n1"], ["n2"]], 2021):
            c.kill(*nodes)
            c.start(*nodes)
            assert c.healthy()
            expire(year)
        assert until(lambda: c.call("POST", "/v1/cluster/finalize")[0] == 200, 60)
        days = "SELECT count(*), sum(n)::int FROM v2024"
        before = c.rows(days)
        expire(2024)
        demand(before == c.rows(days) == [[13, 1152]], f"13 days give {before}, and once they have expired {c.rows(days)}")
        for year in range(2020, 2024):
            rows = c.rows(f"SELECT count(DISTINCT {DAY.replace(' ts,', ' day,')}), sum(n)::int FROM v{year}")
            demand(rows == [[13, 1152]], f"the view of {year} has {rows}")
