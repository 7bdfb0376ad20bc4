"""P64, P65: a view with a retention that an upgraded gateway makes before `finalize` keeps the rows that it counted, once they expire.

Its refusal will do. EARLIER names the binary of f9352a16. CONTROL=1 writes a condition that both releases read alike.
"""
import os

import lab
from lab import Cluster, case, demand, until

THIS, EARLIER = lab.BINARY, os.path.realpath(os.environ["EARLIER"])
WHERE = "10 > rate" if os.environ.get("CONTROL") else "'10' > ALL (ARRAY[rate, '9'])"


@case
def _():
    def counted():
        return int(c.insist("POST", "/v1/query", {"sql": "SELECT coalesce(sum(n), 0) FROM days", "cache": False})["rows"][0][0])

    lab.BINARY = EARLIER
    with Cluster(6) as c:
        assert c.healthy()
        c.kill("n0")
        lab.BINARY = THIS
        c.start("n0")
        assert c.healthy()
        c.sql("CREATE TABLE t (ts TIMESTAMPTZ, rate INT) WITH (time_column = 'ts', retention = '6 seconds')")
        status, reply = c.ask(f"""CREATE MATERIALIZED VIEW days WITH (retention = 'forever') AS
                                  SELECT date_trunc('day', ts) AS day, count(*) AS n FROM t WHERE {WHERE} GROUP BY 1""")
        if status != 200:
            assert reply["error"]["code"] == "unsupported", reply
            return
        now = c.rows("SELECT now()")[0][0]
        for producer in range(12):
            c.save("t", f"p{producer}", 1, f"ts,rate\n{now},1\n")
        assert counted() == 12
        until(lambda: c.rows("SELECT count(*) FROM t") == [[0]], 20)
        c.kill(*c.nodes)
        c.start(*c.nodes)
        assert until(lambda: c.call("POST", "/v1/cluster/finalize", {})[0] == 200, 60) and c.healthy()
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[0]], 30), "the rows do not expire"
        demand(counted() == 12, f"the view counted 12 rows, and has {counted()} after their expiry and the upgrade")
