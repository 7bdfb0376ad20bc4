"""D89: a DELETE that finds nothing does not keep a given-up batch from being sent again, also before its trim is erased.

CONTROL=1 leaves that DELETE out.
"""
import shutil

from _retention import CONTROL, ago, shorten

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.save("t", "p", 1, batch := f"meter,ts\n1,{ago(days=50)}\n1,{ago(days=1)}\n")
        shorten(c, "t", "30 days", 1)
        if not CONTROL:
            c.sql(f"DELETE FROM t WHERE meter = 777 AND ts = '{ago(days=200)}'")
        c.kill("n0")
        shutil.rmtree(c.data("n0") / "shards")
        c.start("n0")
        lost = until(lambda: (reply := c.call("GET", "/v1/tables/t/lost"))[0] == 200 and reply[1]["lost"], 40)
        c.insist("POST", "/v1/tables/t/lost/give-up", {"batches": sum(it["batches"] for it in lost)})
        assert c.healthy()
        status, reply = c.call("PUT", "/v1/tables/t/batches/p/1", batch, content_type="text/csv")
        demand(status == 200 and c.rows("SELECT count(*) FROM t") == [[1]], f"the lost batch gets {status} {reply}")
