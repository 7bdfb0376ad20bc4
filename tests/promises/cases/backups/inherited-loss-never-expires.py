"""P49, P54: a restored table names a given-up batch only until it would have expired. CONTROL=1 leaves out the restore."""
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (day DATE) WITH (time_column = 'day')")
        c.save("t", "p", 1, "day\n2020-01-01\n")
        c.kill("n0")
        shutil.rmtree(c.data("n0") / "shards")
        c.start("n0")
        assert until(lambda: tool(c, "cluster give-up", "--table", "t", "--confirm", 1)[0] == 0, 60)
        if not CONTROL:
            must(c, "backup", "--to", c.folder / "nightly")
            c.sql("DROP TABLE t")
            must(c, "restore", "--from", c.folder / "nightly")
        c.sql("ALTER TABLE t SET (retention = '3 days')")
        demand(until(lambda: not c.sql("SELECT count(*) FROM t").get("given_up"), 20), "a batch of 2020 is still named as lost")
