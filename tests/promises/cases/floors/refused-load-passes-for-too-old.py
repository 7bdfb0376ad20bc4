"""P9: a file that `load` has refused for its late rows is not called too old, with exit code 0, when it is loaded again.

The table is altered in between, as `cluster finalize` does too. CONTROL=1 leaves it alone.
"""
import datetime
import os
import subprocess

from lab import BINARY, Cluster, case, demand, until


def rows(meter, *days_ago):
    return "meter,ts,v\n" + "".join(f"{meter},{datetime.date.today() - datetime.timedelta(days)},1\n" for days in days_ago)


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, v INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', version_column = 'v')")
        c.save("t", "p", 1, rows(1, 40, 1))
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[1]], 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = '1 year')")
        (file := c.folder / "late.csv").write_text(rows(2, 46, 45))
        load = lambda: subprocess.run([BINARY, "load", "--url", f"http://{c.nodes['n0']['http']}", "t", file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert load().returncode == 1
        os.environ.get("CONTROL") or c.sql("ALTER TABLE t SET (retention = '2 years')")
        again, [[found]] = load(), c.rows("SELECT count(*) FROM t WHERE meter = 2")
        demand(again.returncode or found == 2, f"{found} of 2 rows count, and load exits with 0: {again.stdout.splitlines()[-1]}")
