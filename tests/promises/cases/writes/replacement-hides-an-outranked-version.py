"""D12: a large DELETE lets no outranked version count, also if that came by a replacement while the DELETE was open.

CONTROL=1 sends the same rows as a new batch.
"""
import psycopg
from _writes import CONTROL

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, version BIGINT NOT NULL, wh INT) WITH (version_column = 'version')")
        db.execute("INSERT INTO t SELECT g, 5, 50 FROM generate_series(1, 6000) g")
        c.save("t", "late", 1, "id,version,wh\n1,3,30\n")
        db.execute("BEGIN; DELETE FROM t WHERE id > 0")
        path = "/v1/tables/t/batches/late/2" + ("" if CONTROL else "?replaces=late/1")
        c.insist("PUT", path, "id,version,wh\n1,3,31\n7000,1,10\n", content_type="text/csv")
        assert c.rows("SELECT version FROM t WHERE id = 1") == [[5]]
        try:
            db.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        rows = c.rows("SELECT * FROM t WHERE id = 1")
        demand(not rows, f"the DELETE took version 5 of key 1, and left {rows}")
