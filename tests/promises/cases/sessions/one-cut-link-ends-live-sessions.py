"""D3, P46: a session keeps its temporary tables while its gateway answers, saves and reaches the ledger.

Here only the link between its gateway and one other is cut for 45 s. Neither is a voter. CONTROL=1 cuts nothing.
"""
# Nightly: it takes longer than a few seconds.
import os
import subprocess
import time

import psycopg

from lab import Cluster, case, demand


def restart_in_group(c, node, group):
    """Its connections can then be told from the others'."""
    c.kill(node)
    os.setresgid(group, group, group)
    c.start(node)
    os.setresgid(0, 0, 0)
    assert c.healthy()


def cut(c, groups):
    ports = [c.nodes[node]["peer"].rsplit(":", 1)[1] for node in groups]
    marks = "".join(f"tcp dport {port} meta skgid {group} ct mark set 1\n" for port, group in zip(reversed(ports), groups.values()))
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table inet cut {{
        chain marking {{ type filter hook output priority 0
            {marks}
        }}
        chain dropping {{ type filter hook input priority 0
            ct mark 1 drop
        }}
    }}""")


@case
def _():
    with Cluster(5, "--gateways", "5") as c:
        groups = {"n3": 4243, "n4": 4244}
        for node, group in groups.items():
            restart_in_group(c, node, group)
        db = c.pg("n4")
        db.execute("CREATE TEMPORARY TABLE staged (n INT)")
        if not os.environ.get("CONTROL"):
            cut(c, groups)
        began, saved = time.monotonic(), 0
        while time.monotonic() < began + 45:
            try:
                db.execute("INSERT INTO staged VALUES (1)")
            except psycopg.Error as error:
                demand(False, f"after {time.monotonic() - began:.0f} s and {saved} confirmed INSERTs, one a second, the next got {error.sqlstate}: {str(error).splitlines()[0]}")
            saved += 1
            time.sleep(1)
        demand(db.execute("SELECT count(*) FROM staged").fetchone() == (saved,), "rows are missing")
