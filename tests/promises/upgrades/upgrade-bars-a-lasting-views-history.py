"""P64, P65, D94: the history of a view with a retention outlasts the upgrade, and its table goes on taking batches.

EARLIER names the binary of f9352a16. CONTROL=1 writes the offset as an INTERVAL.
"""
# Nightly: it takes longer than a few seconds.
import datetime

from _releases import CONTROL, EARLIER, upgrade, use
from lab import Cluster, case, demand, until

OFFSET = "INTERVAL '6 hours'" if CONTROL else "'06:00'"
HISTORY = "SELECT sum(wh) FROM gas_days"


def send(c, seq):
    body = f"ts,wh\n{datetime.datetime.now(datetime.UTC).isoformat()},5\n"
    return c.call("PUT", f"/v1/tables/t/batches/p/{seq}", body, content_type="text/csv")


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts', retention = '3 seconds')")
        c.sql(f"""CREATE MATERIALIZED VIEW gas_days WITH (retention = '10 years') AS
                  SELECT time_bucket('1 day', ts AT TIME ZONE 'Europe/Zurich', "offset" => {OFFSET}) AS day, sum(wh) AS wh FROM t GROUP BY 1""")
        assert send(c, 0)[0] == 200
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[0]], 30)
        before = c.rows(HISTORY)
        upgrade(c)
        (status, history), saved = c.ask(HISTORY), send(c, 1)
        demand(status == 200 and history["rows"] == before and saved[0] == 200, f"the history of {before} gets {status} {history}, and a batch {saved}")
