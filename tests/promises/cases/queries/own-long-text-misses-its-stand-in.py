"""P37, P13: a transaction that has inserted a text of over 64 KiB reads it rightly, also in a query that leaves out a column.

CONTROL=1 makes the texts shorter.
"""
import os

import psycopg

from lab import Cluster, case, demand

TEXT = "x" * (60_000 if os.environ.get("CONTROL") else 70_000)
DUE = {
    "SELECT a.id, b.id FROM t a JOIN t b ON a.body = b.body AND a.id < b.id": [(1, 2)],
    "SELECT body FROM t WHERE id <> 2 ORDER BY id": [(f"anna {TEXT}",), (f"ben {TEXT} 0",)],
    "SELECT body FROM t WHERE id <> 3 ORDER BY id": [(f"anna {TEXT}",)] * 2,
}


@case
def _():
    with Cluster(1) as c:
        db, faults = c.pg(), []
        db.execute("CREATE TABLE t (id INT, kind INT, body TEXT)")
        db.execute("INSERT INTO t VALUES (1, 0, %s)", [f"anna {TEXT}"])
        for sql, due in DUE.items():
            db.execute("BEGIN")
            db.execute("INSERT INTO t VALUES (2, 0, %s), (3, 0, %s)", [f"anna {TEXT}", f"ben {TEXT} 0"])
            try:
                rows = db.execute(sql).fetchall()
            except psycopg.InternalError as error:
                rows = error
            if rows != due:
                faults.append(f"{sql} gives {str(rows).replace(TEXT, '…')}")
            db.execute("ROLLBACK")
        demand(not faults, "; ".join(faults))
