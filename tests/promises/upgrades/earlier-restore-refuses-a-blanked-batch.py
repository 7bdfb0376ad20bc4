"""P4, P54, D81: after the upgrade, a keyed table with a widened column is backed up. bb7305f1 refuses that, and this release restores it. A replay
is a duplicate. CONTROL=1 widens nothing."""
import subprocess

from _releases import CONTROL, EARLIER, THIS, upgrade, use
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(1) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        c.save("t", "p", 1, "meter,wh\n1,10\n")
        if not CONTROL:
            c.sql("ALTER TABLE t ALTER wh TYPE BIGINT")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        assert c.healthy()

        def tool(binary, cluster, *words):
            return subprocess.run([binary, *words, c.folder / "nightly", "--url", cluster.nodes["n0"]["http"]], capture_output=True, text=True)

        tool(THIS, c, "backup", "--to").check_returncode()
        earlier = tool(EARLIER, spare, "restore", "--from")
        demand(earlier.returncode and "format 6" in earlier.stderr, f"the earlier restore says: {earlier.stderr}")
        upgrade(spare)
        tool(THIS, spare, "restore", "--from").check_returncode()
        status, reply = spare.call("PUT", "/v1/tables/t/batches/p/1", "meter,wh\n1,10\n", content_type="text/csv")
        demand(status == 200 and reply["duplicate"], f"the replay of a batch of the snapshot gets {status} {reply}")
