"""P65, P16: views that convert a TIMESTAMPTZ column twice, which release 0.6 answered as PostgreSQL does, still answer after the upgrade.

EARLIER names the binary of f9352a16. CONTROL=1 casts the column to its own type.
"""
import os

import lab
from lab import Cluster, case, demand, until

THIS, EARLIER = lab.BINARY, os.path.realpath(os.environ["EARLIER"])
LOCAL = ("ts::timestamptz" if os.environ.get("CONTROL") else "ts") + " AT TIME ZONE 'Europe/Zurich' AT TIME ZONE 'UTC'"


@case
def _():
    lab.BINARY = EARLIER
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMPTZ)")
        c.sql("INSERT INTO t VALUES ('2024-07-01 12:00+00')")
        c.sql(f"CREATE VIEW plain AS SELECT {LOCAL} AS at FROM t")
        c.sql(f"CREATE MATERIALIZED VIEW kept AS SELECT {LOCAL} AS at, count(*) AS n FROM t GROUP BY 1")

        def answers():
            replies = [c.ask(f"SELECT at FROM {view}")[1] for view in ("plain", "kept")]
            return [it.get("rows") or it["error"]["message"][:80] for it in replies]

        assert (before := answers()) == [[["2024-07-01T14:00:00Z"]]] * 2, before
        c.kill("n0")
        lab.BINARY = THIS
        c.start("n0")
        assert until(lambda: c.call("POST", "/v1/cluster/finalize", {})[0] == 200, 30)
        demand(answers() == before, f"after the upgrade the views give {answers()}")
