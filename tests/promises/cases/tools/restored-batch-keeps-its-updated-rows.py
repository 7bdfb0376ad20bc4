"""P6, P28, P30: a batch of a table without a key is retracted or replaced with its updated rows, also after two restores.

CONTROL=1 leaves out the updates.
"""
import os

from _tools import tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (day DATE, meter INT, wh INT, checks INT) WITH (time_column = 'day')")
        due = {seq: [10 * seq + 1, 10 * seq + 2] for seq in range(1, 8)}
        for seq in due:
            c.save("t", "p", seq, f"day,meter,wh,checks\n2026-01-01,1,{seq}1,0\n2026-01-02,2,{seq}2,0\n2026-01-02,3,0,0\n")
        c.sql("DELETE FROM t WHERE meter = 3")
        for seq, where in ((1, "meter = 1"), (3, "true"), (5, "false")):
            if not os.environ.get("CONTROL"):
                c.sql(f"UPDATE t SET checks = checks + 1 WHERE {where}")
            replies = [c.call("DELETE", f"/v1/tables/t/batches/p/{seq}"),
                       c.call("PUT", f"/v1/tables/t/batches/q/{seq}?replaces=p/{seq + 1}", f"day,wh\n2026-01-01,{seq}\n", content_type="text/csv")]
            demand([status for status, _ in replies] == [200, 200], f"after {seq // 2} restores: {replies}")
            due |= {seq: [], seq + 1: [seq]}
            rows = [wh for wh, in c.rows("SELECT wh FROM t ORDER BY 1")]
            demand(rows == sorted(wh for batch in due.values() for wh in batch), f"after {seq // 2} restores the table has {rows}")
            assert tool(c, "backup", "--to", c.folder / f"copy{seq}")[0] == 0
            c.sql("DROP TABLE t PURGE")
            assert tool(c, "restore", "--from", c.folder / f"copy{seq}")[0] == 0
