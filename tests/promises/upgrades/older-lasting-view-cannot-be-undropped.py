"""P64, P65, D18: a view with a retention that 0.6 made, and that this release reads, comes back with its history by `UNDROP`.

EARLIER names the binary of f9352a16. CONTROL=1 gives the zone without a name.
"""
# Nightly: it takes longer than a few seconds.
import datetime

from _releases import CONTROL, EARLIER, upgrade, use
from lab import Cluster, case, demand, until

ZONE = "'Europe/Zurich'" if CONTROL else "origin => 'Europe/Zurich'"
HISTORY = "SELECT sum(wh) FROM days"


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts', retention = '3 seconds')")
        c.sql(f"""CREATE MATERIALIZED VIEW days WITH (retention = '10 years') AS
                  SELECT time_bucket('1 day', ts, {ZONE}) AS day, sum(wh) AS wh FROM t GROUP BY 1""")
        c.save("t", "p", 0, f"ts,wh\n{datetime.datetime.now(datetime.UTC).isoformat()},5\n")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[0]], 30)
        upgrade(c)
        before = c.rows(HISTORY)
        c.sql("DROP MATERIALIZED VIEW days")
        status, reply = c.ask("UNDROP MATERIALIZED VIEW days")
        demand(status == 200 and c.rows(HISTORY) == before, f"the history of {before} cannot be brought back: {status} {reply}")
