"""P20: a snapshot can be read though batches are lost that had been retracted before it, as it does not need them.

CONTROL=1 only restarts their holders.
"""
import json
import os
import shutil

from lab import Cluster, case, demand


@case
def _():
    with Cluster(6) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (n INT)")
        for n in range(20):
            c.save("t", f"p{n}", 1, "n\n1\n")
        lines = list(map(json.loads, c.insist("GET", "/v1/tables/t/batches").splitlines()))
        doomed = [line for line in lines if line["partition"] == lines[0]["partition"]]
        assert len(doomed) < len(lines)
        for line in doomed:
            c.insist("DELETE", f"/v1/tables/t/batches/{line['producer']}/1")
        before = c.sql("SELECT count(*) FROM t")
        holders, = [partition["replicas"] for partition in c.state()["partitions"] if partition["id"] == lines[0]["partition"]]
        c.kill(*holders)
        for node in [] if os.environ.get("CONTROL") else holders:
            for entry in c.data(node).iterdir():
                if entry.name != "ledger":
                    shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        c.start(*holders)
        assert c.healthy()
        assert c.rows("SELECT count(*) FROM t") == before["rows"]
        status, answer = c.ask("SELECT count(*) FROM t", as_of=before["snapshot"])
        demand(status == 200 and answer["rows"] == before["rows"], f"a look back at a snapshot that held none of the lost batches got {status} {answer}")
