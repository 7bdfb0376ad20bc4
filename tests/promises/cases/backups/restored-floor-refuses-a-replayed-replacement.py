"""P4, P31, P54: the replay of a replacement is a duplicate after a restore, as in the source.

The batch that it replaced has expired, and the retention has grown since. CONTROL=1 keeps the retention.
"""
import time

from _backups import CONTROL, must
from lab import Cluster, case, demand, until


@case
def _():
    def replace(cluster):
        return cluster.call("PUT", "/v1/tables/t/batches/mended/1?replaces=p/1", mended, content_type="text/csv")

    mended = f"day\n{time.strftime('%F')}\n"
    with Cluster(1) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (day DATE) WITH (time_column = 'day')")
        for seq in (1, 2):
            c.save("t", "p", seq, "day\n2020-01-01\n")
        assert replace(c)[0] == 200
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[1]], 60), "nothing expired"
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = 'forever')")
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        assert replace(c)[1]["duplicate"]
        status, body = replace(spare)
        demand(status == 200 and body["duplicate"], f"a replay that is a duplicate in the source gets {status} {body}")
