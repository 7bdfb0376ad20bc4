"""P53, P54: after `finalize`, the `backup` of the release before is refused, or its views are restored as they were.

EARLIER names the binary of bb7305f1. CONTROL=1 backs up with this release.
"""
import os
import subprocess

import lab
from cases.operator._backups import CONTROL
from lab import Cluster, case, demand


def seen_by_alp(c):
    token = c.insist("POST", "/v1/tokens", {"name": "alp", "rights": ["read"], "tables": ["own"]})["token"]
    wide = c.insist("POST", "/v1/tokens", {"name": "bay", "rights": ["read"]})["token"]
    return [(status, answer.get("rows") or answer.get("error", {}).get("message")) for status, answer in (c.ask("SELECT meter FROM own", token=it) for it in (token, wide))]


def run(c, binary, *words):
    secrets = ["--ca", c.folder / "certs/ca.pem", "--token", c.token, "--url", f"https://{c.nodes['n0']['http']}"]
    return subprocess.run([binary, *words, *secrets], capture_output=True, text=True)


@case
def _():
    with Cluster(1, "--secure") as c, Cluster(1, "--secure", "--base-port", "9000") as spare:
        folder = c.folder / "nightly"
        c.sql("CREATE TABLE t AS SELECT 1 AS meter, 'alp' AS supplier UNION ALL SELECT 2, 'bay' UNION ALL SELECT 3, 'tallyfold'")
        c.sql("CREATE VIEW own WITH (security_barrier) AS SELECT meter FROM t WHERE supplier = current_user")
        if (refused := run(c, lab.BINARY if CONTROL else os.environ["EARLIER"], "backup", "--to", folder)).returncode:
            return demand(not CONTROL and "upgrade it" in refused.stderr, f"the backup fails: {refused.stderr}")
        run(spare, lab.BINARY, "restore", "--from", folder).check_returncode()
        before, after = seen_by_alp(c), seen_by_alp(spare)
        demand(before == after, f"two suppliers' tokens got {before}, and after the restore get {after}")
