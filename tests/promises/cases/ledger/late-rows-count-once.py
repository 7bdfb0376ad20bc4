"""P3, P9, P33, P54, P56, P64: under a longer retention late batches count, and expired ones stay away, whatever is sent again.

CONTROL=1 sends no late batch.
"""
import subprocess

from lab import BINARY, Cluster, case, demand, until
from _ledger import CONTROL, at, count, put

DAY = 86_400


def tool(c, *args):
    return subprocess.run([BINARY, *args, "--url", c.nodes["n0"]["http"]], capture_output=True, text=True)


@case
def _():
    expired, late = f"n,ts\n1,{at(-40 * DAY)}\n", f"n,ts\n10,{at(-50 * DAY)}\n"

    def check(c, when):
        replies = [put(c, "t", "p/1", expired)[0], 200 if CONTROL else put(c, "t", "p/0", late)[0]]
        sums = c.rows("SELECT (SELECT coalesce(sum(n), 0) FROM t)::INT, sum(n)::INT FROM v")
        demand((replies, sums) == ([410, 200], [[0, 301] if CONTROL else [10, 311]]), f"{when}, the replay and the late batch get {replies}, and the sums are {sums}")

    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date, sum(n) AS n FROM t GROUP BY 1")
        c.save("t", "p", 1, expired)
        file = c.folder / "rows.csv"
        file.write_text("n,ts\n" + "".join(f"100,{at(-days * DAY)}\n" for days in (43, 42, 41)))
        assert not (loaded := tool(c, "load", "t", file)).returncode, loaded
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: count(c, "t") == 0, 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        check(c, "at once")
        tool(c, "load", "t", file)
        check(c, "after the file is loaded again")
        file.write_text(file.read_text() + f"0,{at(-40 * DAY)}\n")
        tool(c, "load", "t", file)
        check(c, "after the file has grown")
        c.kill("n0", "n1", "n2")
        c.start("n0", "n1", "n2")
        c.healthy()
        check(c, "after a restart")
        assert not (saved := tool(c, "backup", "--to", c.folder / "backup")).returncode, saved
        c.sql("DROP MATERIALIZED VIEW v PURGE")
        c.sql("DROP TABLE t PURGE")
        assert not (restored := tool(c, "restore", "--from", c.folder / "backup")).returncode, restored
        check(c, "after a restore")
        c.sql("ALTER TABLE t SET (retention = '45 days')")
        demand(until(lambda: c.rows("SELECT count(*) FROM t WHERE n = 10") == [[0]], 30), "the late batch outlasts its retention")
