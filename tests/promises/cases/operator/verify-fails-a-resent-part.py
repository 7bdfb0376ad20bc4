"""P57: `verify` accepts a right answer over a keyed table whose given-up parts were sent again, as the runbook advises.
CONTROL=1 sends nothing again."""
# Nightly: it takes longer than a few seconds.
import shutil

from _commands import CONTROL, tool
from lab import Cluster, case, demand, until


def send(c):
    """Each batch shares a key with another producer's, so that some lie in two partitions."""
    for seq in range(20):
        c.save("t", f"p{seq % 6}", seq, f"id,n\n{seq},{seq}\n{seq + 1},{seq}\n")


def give_up(c):
    _, said = tool(c, "cluster give-up", "--table", "t")
    return "--confirm" in said and tool(c, "cluster give-up", "--table", "t", "--confirm", said.split()[-1])[0] == 0


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
        send(c)
        assert c.healthy()
        c.cli("down")
        for node in c.nodes:
            for shard in c.data(node).glob("shards/*-1-*"):
                shutil.rmtree(shard)
        c.cli("up")
        assert until(lambda: give_up(c), 60), "nothing was given up"
        if not CONTROL:
            send(c)
            assert c.rows("SELECT count(*) FROM t") == [[21]]
        code, said = tool(c, "verify", "SELECT * FROM t")
        demand(code == 0, f"verify exits with {code}: {said}")
