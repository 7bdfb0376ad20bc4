"""D89: a given-up batch that was saved from an offset can be sent again as it was, also if it had been sealed. CONTROL=1 seals none."""
# Nightly: it takes longer than a few seconds.
import os
import shutil
import subprocess
import time

from lab import BINARY, Cluster, case, demand, until

CONTROL = os.environ.get("CONTROL") == "1"


@case
def _():
    with Cluster(1, epoch_batches=8192 if CONTROL else 4) as c:
        def send():
            return c.call("PUT", "/v1/tables/t/batches/tail/5?from_offset=0", "n\n1\n", content_type="text/csv")

        def give_up(*flags):
            return subprocess.run([BINARY, "cluster", "give-up", "--url", f"http://{c.nodes['n0']['http']}", "--table", "t", *flags], capture_output=True, text=True)

        c.sql("CREATE TABLE t (n INT)")
        assert send()[0] == 200
        for seq in range(30):
            c.save("t", "other", seq, "n\n2\n")
        time.sleep(3)
        c.cli("down")
        for shard in c.data("n0").glob("shards/*-*-*"):
            shutil.rmtree(shard)
        c.cli("up")
        listed = until(lambda: "--confirm" in (said := give_up()).stderr and said, 60)
        assert "tail/5" in listed.stdout + listed.stderr and give_up("--confirm", "31").returncode == 0
        reply = send()
        demand(c.rows("SELECT n FROM t") == [[1]], f"the give-up names tail/5, which gets {reply} when it is sent again")
