"""P1, P49, D67: after a give-up, the scheduled backup finishes, and says where it keeps the last copy of the given-up batches.

CONTROL=1 gives nothing up, so that the second backup cannot finish.
"""
# Nightly: a busy machine can miss one of its deadlines.
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c, Cluster(1) as empty:
        folder = c.folder / "nightly"
        c.sql("CREATE TABLE t (n INT)")
        for seq in range(20):
            c.save("t", "p", seq, f"n\n{seq}\n")
        must(c, "backup", "--to", folder)
        assert c.healthy()
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "shards")
        c.start(*c.nodes)
        if not CONTROL:
            assert until(lambda: tool(c, "cluster give-up", "--table", "t", "--confirm", 20)[0] == 0 and c.ask("SELECT sum(n) FROM t", timeout_ms=2000)[0] == 200, 60)
        code, said = tool(c, "backup", "--to", folder, seconds=10)
        demand(CONTROL or code == 0, f"the backup does not finish: {said}")
        named = [place for place in folder.glob("kept/*") if f"nightly/kept/{place.name}" in said]
        must(empty, "restore", "--from", *named or [folder])
        kept = empty.rows("SELECT count(*) FROM t")[0][0]
        demand(kept == 20, f"the backup had the last copy of 20 confirmed batches; the next exits with {code} and leaves {kept}: {said}")
