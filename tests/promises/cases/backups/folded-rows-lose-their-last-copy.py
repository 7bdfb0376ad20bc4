"""P1, P49, P64: rows are backed up and then expire into a view, whose states are lost and given up. The next backup
keeps the last copy of that history. CONTROL=1 backs up after the expiry."""
# Nightly: a busy machine can miss one of its deadlines.
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        folder = c.folder / "nightly"
        c.sql("CREATE TABLE t (ts TIMESTAMPTZ, meter INT) WITH (time_column = 'ts', retention = '6 seconds')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = '10 years') AS SELECT meter, count(*) AS n FROM t GROUP BY 1")
        c.sql("INSERT INTO t VALUES (now(), 7)")
        assert "t: 1 row" in must(c, "backup", "--to", folder)
        assert until(lambda: not c.rows("SELECT * FROM t"), 60)
        if CONTROL:
            must(c, "backup", "--to", folder)
        c.kill("n0")
        shutil.rmtree(c.data("n0") / "shards")
        c.start("n0")
        assert until(lambda: tool(c, "cluster give-up", "--table", "v", "--confirm", 1)[0] == 0, 60)
        said = must(c, "backup", "--to", folder)
        must(spare, "restore", "--from", next(folder.glob("kept/*"), folder))
        kept = spare.rows("SELECT * FROM v")
        demand(kept == [[7, 1]], f"the backup had the last copy of the view's history, and the next leaves {kept}: {said}")
