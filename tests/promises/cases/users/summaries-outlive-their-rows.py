"""P64: after its rows have expired amid kills, a view equals a recomputation, can be merged, and is as safe as a batch."""
# Nightly: it takes longer than a few seconds.
import datetime
import random
import statistics
import time

from lab import Cluster, case, demand, until

HOURS, METERS, READINGS = 30, 12, 20
START = datetime.datetime.now(datetime.UTC).replace(tzinfo=None, minute=0, second=0, microsecond=0) - datetime.timedelta(days=10)
REPORT = "SELECT meter, merged(n), merged(wh)::BIGINT, merged(spread), merged(kinds), merged(median, 0.99) FROM hours GROUP BY 1 ORDER BY 1"


def fill(c):
    values = {meter: [] for meter in range(METERS)}
    for hour in range(HOURS):
        for meter, own in values.items():
            own += (new := [random.randrange(1000) for _ in range(READINGS)])
            rows = (f"{meter},{START + datetime.timedelta(hours=hour, minutes=minute)},{wh}\n" for minute, wh in enumerate(new))
            c.save("t", f"p{meter}", hour, "meter,ts,wh\n" + "".join(rows))
    return values


def check(c, values, when):
    rows = c.insist("POST", "/v1/query", {"sql": REPORT, "cache": False})["rows"]
    demand([row[0] for row in rows] == list(values), f"{when}, the view has the meters {[row[0] for row in rows]}")
    for meter, n, wh, spread, kinds, p99 in rows:
        own = values[meter]
        demand((n, wh, kinds) == (len(own), sum(own), len(set(own))), f"{when}, meter {meter} has {n, wh, kinds}")
        demand(abs(float(spread) / statistics.variance(own) - 1) < 1e-9, f"{when}, meter {meter} has the variance {spread}")
        demand(sum(value <= float(p99) for value in own) >= 0.98 * n, f"{when}, meter {meter} has the p99 {p99}")


@case
def _():
    with Cluster(9) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW hours WITH (retention = '10 years') AS SELECT meter, date_trunc('hour', ts) AS hour, count(*) AS n, "
              "sum(wh) AS wh, var_samp(wh) AS spread, count(DISTINCT wh) AS kinds, approx_quantile(wh, 0.5) AS median FROM t GROUP BY 1, 2")
        values = fill(c)
        for hours, victim in ((230, "n1"), (220, "n4"), (100, "n2")):
            c.insist("POST", "/v1/query", {"sql": f"ALTER TABLE t SET (retention = '{hours} hours')"})
            time.sleep(random.random())
            c.kill(victim)
            c.start(victim)
        demand(until(lambda: c.ask("SELECT count(*) FROM t")[1].get("rows") == [[0]], 60), "the rows do not expire")
        check(c, values, "after the expiry")

        holders = next(it["replicas"] for it in c.state()["partitions"] if it["rows"] and "n0" not in it["replicas"])
        for node in holders:
            assert c.healthy()
            c.kill(node)
            c.wipe(node)
            c.start(node)
        assert c.healthy()
        check(c, values, "after each holder of a partition has lost its disk")

        c.sql("DELETE FROM hours WHERE meter = 3")
        del values[3]
        c.sql("DROP MATERIALIZED VIEW hours")
        c.sql("UNDROP MATERIALIZED VIEW hours")
        check(c, values, "after a DELETE, a DROP and an UNDROP")
