"""P31, P54, P65: a batch that has all its rows can be retracted after a restore, as in the source.

Its table had one INSERT under the release before, and has a dropped column. The batch is saved after `finalize`,
and nothing is ever updated. CONTROL=1 drops no column.
"""
import subprocess

from _releases import CONTROL, EARLIER, THIS
from lab import Cluster, case, demand


def tool(c, *words):
    subprocess.run([THIS, *words, "--url", f"http://{c.nodes['n0']['http']}"], capture_output=True, check=True)


@case
def _():
    with Cluster(1, binary=EARLIER) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT, note TEXT)")
        c.sql("INSERT INTO t VALUES (1, 'by hand')")
        c.kill("n0")
        c.binary = THIS
        c.cli("up")
        tool(c, "cluster", "finalize")
        c.save("t", "p", 1, "meter,note\n2,wrong\n")
        if not CONTROL:
            c.sql("ALTER TABLE t DROP note")
        tool(c, "backup", "--to", c.folder / "nightly")
        tool(spare, "restore", "--from", c.folder / "nightly")
        c.insist("DELETE", "/v1/tables/t/batches/p/1")
        status, body = spare.call("DELETE", "/v1/tables/t/batches/p/1")
        demand(status == 200, f"a retraction that the source takes gets {status} after a restore: {body}")
