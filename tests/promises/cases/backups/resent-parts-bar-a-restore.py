"""P54, D69: a backup can be restored after the given-up parts of keyed batches were sent again in their first order, as
the runbook says. CONTROL=1 sends nothing again."""
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until


def send(c):
    for meter in range(12):
        c.save("t", f"collector-{meter}", 1, f"meter,kwh\n{meter},0\n")
    # This correction has a part in both partitions.
    c.save("t", "editor", 1, "meter,kwh\n" + "".join(f"{meter},1\n" for meter in range(12)))


def give_up(c):
    _, said = tool(c, "cluster give-up", "--table", "t")
    return "--confirm" in said and tool(c, "cluster give-up", "--table", "t", "--confirm", said.split()[-1])[0] == 0


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT)")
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
        rows = c.rows("SELECT * FROM t ORDER BY 1")
        assert CONTROL or rows == [[meter, 1] for meter in range(12)]
        must(c, "backup", "--to", c.folder / "nightly")
        must(c, "restore", "--check", "--from", c.folder / "nightly")
        c.sql("DROP TABLE t PURGE")
        for _ in range(3):
            code, said = tool(c, "restore", "--from", c.folder / "nightly")
            if code == 0:
                return demand(c.rows("SELECT * FROM t ORDER BY 1") == rows, "the restored rows differ")
        demand(False, f"the backup passes --check, and three restores fail: {said[said.find('error'):]}")
