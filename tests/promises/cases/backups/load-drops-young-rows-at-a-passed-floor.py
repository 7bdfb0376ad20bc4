"""P6, P9, P56: `load` saves the young rows of a new file that also has an old one.

The table was restored after its retention had grown, and expiry has since passed that floor. CONTROL=1 loads into the source.
"""
import time

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until


def rows(*days_old):
    return "day\n" + "".join(time.strftime("%F\n", time.gmtime(time.time() - days * 86400)) for days in days_old)


@case
def _():
    def keep(cluster, days, rows_left):
        cluster.sql(f"ALTER TABLE t SET (retention = '{days} days')")
        assert until(lambda: cluster.rows("SELECT count(*) FROM t") == [[rows_left]], 60), "nothing expired"

    with Cluster(1) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (day DATE) WITH (time_column = 'day', expiry = 'row')")
        c.save("t", "p", 1, rows(40, 20))
        keep(c, 30, 1)
        keep(c, 365, 1)
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        target = c if CONTROL else spare
        keep(target, 10, 0)
        (c.folder / "new.csv").write_text(rows(1, 2, 50, 3))
        outcome = tool(target, "load", "t", c.folder / "new.csv")
        count = target.rows("SELECT count(*) FROM t")[0][0]
        demand(count == 3, f"{count} of three young rows count after {outcome}")
