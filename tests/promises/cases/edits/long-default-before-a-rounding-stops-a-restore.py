"""P54, D93: a batch with a long default is restored, though a column was rounded afterwards. CONTROL=1 rounds it first."""
# Nightly: it takes longer than a few seconds.
import subprocess
import tempfile

from _edits import CONTROL
from lab import BINARY, Cluster, case, demand

CHANGES = [f"ADD COLUMN note TEXT DEFAULT '{'n' * 1000}'", "ALTER COLUMN v TYPE BIGINT USING v / 10"]


def run(c, *words):
    done = subprocess.run([BINARY, *words, "--url", f"http://{c.nodes['n0']['http']}"], capture_output=True, text=True, timeout=250)
    demand(done.returncode == 0, f"the {words[0]} failed: {' '.join(done.stderr.split())[-250:]}")


@case
def _():
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(3) as c:
            c.sql("CREATE TABLE t (k INT, v INT)")
            c.save("t", "p", 0, "k,v\n" + "".join(f"{k},1\n" for k in range(1_000_000)))
            for change in reversed(CHANGES) if CONTROL else CHANGES:
                c.sql(f"ALTER TABLE t {change}")
            run(c, "backup", "--to", folder)
        with Cluster(3) as c:
            run(c, "restore", "--from", folder)
