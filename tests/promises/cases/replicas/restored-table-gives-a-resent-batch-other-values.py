"""P40, P54, D89: in a restored table too, a given-up batch that is sent again byte for byte gets the values that its rows had,
or is refused. A name had passed to another column. CONTROL=1 sends it to the cluster that was backed up.
"""
import subprocess

from _replicas import CONTROL, give_up, put, remove
from lab import BINARY, Cluster, case, demand

BODY = "meter,energy\n1,7\n"


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT, energy INT)")
        c.save("t", "p", 1, BODY)
        c.sql("ALTER TABLE t RENAME energy TO estimate")
        c.sql("ALTER TABLE t ADD energy INT")
        before = c.rows("SELECT * FROM t")
        c.kill("n0")
        remove(c, "n0", "shards")
        c.start("n0")
        assert give_up(c, "t") and c.healthy()
        for cluster, *words in (c, "backup", "--to"), (spare, "restore", "--from"):
            subprocess.run([BINARY, *words, c.folder / "nightly", "--url", f"http://{cluster.nodes['n0']['http']}"], check=True)
        target = c if CONTROL else spare
        status, reply = put(target, "t", "p/1", BODY)
        assert status in (200, 409), reply
        rows = target.rows("SELECT * FROM t")
        demand(status == 409 or rows == before, f"the table had {before} and has {rows}")
