"""D89, P7: after a rewriting ALTER TABLE and a give-up, a batch that is confirmed when it is sent again counts.
CONTROL=1 alters nothing."""
import shutil

from _backups import CONTROL, tool
from lab import Cluster, case, demand, until


def send(c):
    return [n for n in range(8) if c.call("PUT", f"/v1/tables/t/batches/c{n}/1", f"meter,wh\n{n},1\n", content_type="text/csv")[0] == 200]


def give_up(c):
    _, said = tool(c, "cluster give-up", "--table", "t")
    return "--confirm" in said and tool(c, "cluster give-up", "--table", "t", "--confirm", said.split()[-1])[0] == 0


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (meter INT, wh INT)")
        assert len(send(c)) == 8
        if not CONTROL:
            c.sql("ALTER TABLE t ALTER wh TYPE BIGINT")
        partition = 0 if '"partition":0' in c.call("GET", "/v1/tables/t/batches")[1] else 1
        assert c.healthy()
        c.cli("down")
        for node in c.nodes:
            for shard in c.data(node).glob(f"shards/*-{partition}-*"):
                shutil.rmtree(shard)
        c.cli("up")
        assert until(lambda: give_up(c), 60), "nothing was given up"
        confirmed = send(c)
        counted = [meter for meter, in c.rows("SELECT meter FROM t ORDER BY 1")]
        demand(confirmed == counted, f"batches {confirmed} are confirmed, and {counted} count")
