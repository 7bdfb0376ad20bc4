"""P1, D67: this release's `backup` keeps the last copy of given-up batches, also through a gateway of 02dc40cf.
CONTROL=1 upgrades that."""
import shutil
import subprocess

from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand, until


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        def succeeds(*words):
            return subprocess.run([THIS, *words, "--url", f"http://{c.nodes['n0']['http']}"], capture_output=True).returncode == 0

        place = c.folder / "nightly"
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        assert succeeds("backup", "--to", place)
        c.kill("n0")
        shutil.rmtree(c.data("n0") / "shards")
        use(THIS if CONTROL else EARLIER)
        c.start("n0")
        assert until(lambda: succeeds("cluster", "give-up", "--table", "t", "--confirm", "1"), 60)
        assert succeeds("backup", "--to", place)
        demand(any(place.rglob("*.parquet")), "the last copy of a confirmed batch is deleted")
