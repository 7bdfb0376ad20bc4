"""P1, P33, P40: finishing an interrupted restore leaves alone a retention that was lengthened meanwhile.

CONTROL=1 gives the view no retention, so that the table's is not deferred.
"""
import subprocess

from _backups import CONTROL, command, must, relay
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        folder, options = c.folder / "nightly", "" if CONTROL else "WITH (retention = '10 years')"
        c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts', retention = '35 days')")
        c.sql(f"CREATE MATERIALIZED VIEW v {options} AS SELECT sum(wh) FROM t")
        must(c, "backup", "--to", folder)

        def before(_, body):
            if is_last := b"DROP VIEW" in body:
                restore.kill()
            return is_last

        restore = subprocess.Popen(command(spare, "restore", "--from", folder, url=relay(spare, before)), stderr=subprocess.DEVNULL)
        assert restore.wait(60) == -9
        spare.sql("ALTER TABLE t SET (retention = '1 year')")
        spare.sql("INSERT INTO t VALUES (now() - interval '100 days', 7)")
        must(spare, "restore", "--from", folder)
        demand(not until(lambda: spare.rows("SELECT wh FROM t") == [], 8), "a retention of a year was confirmed, and a row of 100 days ago has expired")
