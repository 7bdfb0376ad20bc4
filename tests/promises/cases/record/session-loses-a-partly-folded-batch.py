"""P24, B4: a session's partial answer lacks no history that it has seen, also if the batch that a part of it came from is removed since.

CONTROL=1 leaves out the TRUNCATE, so that the batch is still there to show what the session has seen.
"""
# Nightly: a busy machine can miss one of its deadlines.
import datetime
import os

from lab import Cluster, case, demand, until


@case
def _():
    day = lambda age: datetime.date.today() - datetime.timedelta(age)
    with Cluster(9) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, kwh INT) WITH (time_column = 'ts', expiry = 'row')")
        c.sql("CREATE MATERIALIZED VIEW days WITH (retention = 'forever') AS SELECT ts::date AS day, sum(kwh) kwh FROM t GROUP BY 1")
        c.save("t", "p", 1, f"meter,ts,kwh\n7,{day(40)},5\n7,{day(10)},6\n")
        partition, sql = c.call("GET", "/v1/tables/t/batches")[1]["partition"], f"SELECT kwh FROM days WHERE day = '{day(40)}'"
        first = c.sql(sql)
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[1]], 60)
        if not os.environ.get("CONTROL"):
            c.sql("TRUNCATE t")
        assert c.rows(sql, cache=False) == first["rows"] == [[5]]
        replicas = next(it["replicas"] for it in c.state()["partitions"] if it["id"] == partition)
        c.kill(*replicas)
        ask = lambda: c.ask(sql, min({"n0", "n1", "n2"} - set(replicas)), session=first["session"], on_unreachable="partial")
        status, second = until(lambda: ((it := ask())[0] == 200 or "would_go_backwards" in str(it)) and it, 60)
        demand(status != 200 or second["rows"] == first["rows"], f"a session that was given {first['rows']} is now given {second.get('rows')}, and lacks {second.get('missing')}")
