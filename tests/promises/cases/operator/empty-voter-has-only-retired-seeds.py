"""P48, P50, P44: after two founders have retired in favour of promoted workers, the third may lose its disk.

CONTROL=1 gives it the promoted voters as seeds.
"""
# Nightly: it takes longer than a few seconds.
import json
import re
import subprocess

from _commands import CONTROL
from lab import BINARY, Cluster, case, demand, until


@case
def _():
    with Cluster(5) as c:
        c.sql("CREATE TABLE t AS SELECT 1 AS n")
        assert until(lambda: all(node["voter"] for node in c.state()["nodes"]), 30)
        for node in "n2", "n1":
            c.cli("retire", "--node", node)
        assert c.healthy()
        peers = [node["peer"] for node in c.state()["nodes"]]
        c.kill("n0")
        c.wipe("n0")
        settings = next((c.folder / "n0").glob("*.toml"))
        seeds = re.search(r"seeds = \[[^]]*]", settings.read_text())[0]
        if CONTROL:
            settings.write_text(settings.read_text().replace(seeds, f"seeds = {json.dumps(peers)}"))
        node = subprocess.Popen([BINARY, "node", "--config", settings], stderr=subprocess.DEVNULL)
        answered = until(lambda: c.ask("SELECT n FROM t", timeout_ms=3000)[0] == 200, 30)
        node.kill()
        demand(answered, f"the cluster was healthy with voters at {peers}; n0 has lost its disk, has {seeds}, and does not come back")
