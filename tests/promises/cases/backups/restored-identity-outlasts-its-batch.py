"""P6, P54: once a restored batch has expired its identity is free, as in the source, also if it had lost a row before the backup.

Its epoch is sealed and has younger batches. CONTROL=1 deletes no row.
"""
# Nightly: a busy machine can miss one of its deadlines.
import time

from _backups import CONTROL, must
from lab import Cluster, case, demand, until


def rows(days_old):
    day = time.strftime("%F", time.gmtime(time.time() - days_old * 86400))
    return f"meter,ts\n{days_old},{day}\n0,{day}\n"


@case
def _():
    with Cluster(1, epoch_batches=8) as c, Cluster(1, epoch_batches=8) as spare:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP) WITH (time_column = 'ts', retention = '35 days')")
        for seq in range(40):
            c.save("t", "p", seq, rows(20 if seq == 1 else 1))
        if not CONTROL:
            c.sql("DELETE FROM t WHERE meter = 20")
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        time.sleep(10)  # The epochs are sealed meanwhile.
        for it in (c, spare):
            it.sql("ALTER TABLE t SET (retention = '10 days')")
        assert until(lambda: all(it.rows("SELECT count(*) FROM t") == [[78]] for it in (c, spare)), 60)
        assert not c.save("t", "p", 1, rows(2))["duplicate"]
        status, body = spare.call("PUT", "/v1/tables/t/batches/p/1", rows(2), content_type="text/csv")
        demand(status == 200, f"a new batch that the source takes gets {status} {body}")
