"""P54, P40: a batch that a `DELETE` had emptied before a rewriting `ALTER TABLE` can still be replaced after a restore.

With CONTROL=1 nothing is restored.
"""
import os
import subprocess

from lab import BINARY, Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, kwh INT)")
        for meter in (1, 2):
            c.save("t", "p", meter, f"meter,kwh\n{meter},10\n")
        c.sql("DELETE FROM t WHERE meter = 1")
        c.sql("ALTER TABLE t ADD COLUMN quality TEXT DEFAULT 'actual'")
        if os.environ.get("CONTROL") != "1":
            subprocess.run([BINARY, "backup", "--to", c.folder / "backup"], check=True)
            c.sql("DROP TABLE t PURGE")
            subprocess.run([BINARY, "restore", "--from", c.folder / "backup"], check=True)
        status, reply = c.call("PUT", "/v1/tables/t/batches/mended/1?replaces=p/1", "meter,kwh\n1,11\n", content_type="text/csv")
        demand(status == 200, f"the replacement got {status} {reply}")
