"""P20: a look back at a table that was still empty is answered after any erasure. CONTROL=1 deletes only some rows."""
import os

from _pairs import await_erasures

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        empty = c.sql("SELECT count(*) FROM t")["snapshot"]
        c.save("t", "p", 1, "meter,ts\n1,2026-01-01\n2,2026-01-02\n")
        c.sql("DELETE FROM t WHERE meter = 1" if os.environ.get("CONTROL") else "TRUNCATE t")
        await_erasures(c)
        for sql, due in [("SELECT count(DISTINCT meter) FROM t", [[0]]), ("SELECT * FROM t WHERE ts = '2025-01-01'", [])]:
            status, body = c.ask(sql, as_of=empty)
            demand(body.get("rows") == due, f"{sql} gets {status} {body}")
