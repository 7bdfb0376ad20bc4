"""P20: a look back that reads only a lasting view is answered after its rows have expired, however often it reads the view.

CONTROL=1 reads it once.
"""
# Nightly: a busy machine can miss one of its deadlines.
from _retention import CONTROL, ago

from lab import Cluster, case, demand, until

QUERIES = [
    "SELECT meter, sum(wh) FROM v GROUP BY meter ORDER BY 1",
    "SELECT meter, sum(wh) FROM v GROUP BY ROLLUP (meter) ORDER BY 1",
    "SELECT meter, merged(wh) FROM v GROUP BY ROLLUP (meter) ORDER BY 1",
    "SELECT meter FROM v WHERE wh = (SELECT max(wh) FROM v)",
    "SELECT wh FROM v WHERE meter = (SELECT max(meter) FROM v)",
    "SELECT a.wh, b.wh FROM v a JOIN v b ON a.meter + 1 = b.meter",
]


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts', retention = '8 seconds')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT meter, sum(wh) AS wh FROM t GROUP BY 1")
        then = c.save("t", "p", 0, f"meter,ts,wh\n1,{ago(seconds=0)},3\n2,{ago(seconds=0)},4\n")["snapshot"]
        expected = {sql: c.rows(sql) for sql in QUERIES[:1 if CONTROL else None]}
        c.save("t", "p", 1, f"meter,ts,wh\n1,{ago(seconds=-3600)},9\n")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[1]], 60), "the rows did not expire"
        for sql, rows in expected.items():
            status, answer = c.ask(sql, as_of=then)
            demand(status == 200 and answer["rows"] == rows, f"{sql} had {rows}, and got {status} {answer.get('rows', answer)}")
        status, answer = c.ask("SELECT sum(wh) FROM v UNION ALL SELECT sum(wh) FROM t", as_of=then)
        demand(status == 410, f"a look back at the expired rows themselves got {status} {answer}")
