"""P28: once a retraction is confirmed, no answer has the batch's rows, also if an UPDATE or an ALTER TABLE has rewritten a large table.

CONTROL=1 makes the tables small.
"""
import os

from lab import Cluster, case, demand

ROWS = 10 if os.environ.get("CONTROL") else 3000
CHANGES = {"a": "UPDATE a SET wh = wh * 2", "b": "ALTER TABLE b ALTER COLUMN wh TYPE BIGINT", "c": "ALTER TABLE c ADD COLUMN state TEXT DEFAULT 'open'"}


@case
def _():
    with Cluster(3) as c:
        void = []
        for table, change in CHANGES.items():
            c.sql(f"CREATE TABLE {table} (seq INT, meter INT, wh INT)")
            for seq in 1, 2:
                c.save(table, "p", seq, "seq,meter,wh\n" + "".join(f"{seq},{meter},1\n" for meter in range(ROWS)))
            c.sql(change)
            status, reply = c.call("DELETE", f"/v1/tables/{table}/batches/p/1")
            assert status in (200, 409), reply
            if status == 200 and (left := c.rows(f"SELECT count(*) FROM {table} WHERE seq = 1")[0][0]):
                void.append(f"after {change}, the retraction is confirmed and {left} of its rows count on")
        demand(not void, "; ".join(void))
