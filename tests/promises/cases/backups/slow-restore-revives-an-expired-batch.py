"""P33, P54, D6: a batch that has expired since its backup stays out of the restored table, also once the retention has grown.

A second batch expires while the restore runs. CONTROL=1 lets the restore end before that.
"""
# Nightly: it takes longer than a few seconds.
import time

from _backups import CONTROL, must, relay
from lab import Cluster, case, demand, until


@case
def _():
    def count(cluster):
        return cluster.rows(f"SELECT count(*) FROM {cluster.insist('GET', '/v1/tables')['tables'][0]['name']}")[0][0]

    def before(path, _):
        if path == "/v1/restore/table" and count(spare) and not CONTROL:
            until(lambda: count(spare) == 1, 50)
        time.sleep(2 * path.startswith("/v1/restore/batch"))

    with Cluster(1) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '48 seconds')")
        batches = [time.strftime("ts\n%F %T\n", time.gmtime(time.time() - age)) for age in (40, 20, -600)]
        for seq, csv in enumerate(batches):
            c.save("t", "p", seq, csv)
        must(c, "backup", "--to", c.folder / "nightly")
        assert until(lambda: count(c) == 2, 30)
        assert "1 row of those had passed" in must(spare, "restore", "--from", c.folder / "nightly", url=relay(spare, before))
        assert until(lambda: count(c) == count(spare) == 1, 50)
        for it in (c, spare):
            it.sql("ALTER TABLE t SET (retention = '35 days')")
        source, restored = [it.call("PUT", "/v1/tables/t/batches/p/0", batches[0], content_type="text/csv") for it in (c, spare)]
        assert source[0] == 410, source
        demand(count(spare) == 1, f"an expired batch's replay gets a 410 in the source, and {restored} after a restore")
