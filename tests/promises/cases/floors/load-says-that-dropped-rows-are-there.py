"""P9: after a longer retention, `load` does not say that rows are there already which have expired.

A user lengthens a keyed table's retention, and loads a file again to get its rows back. CONTROL=1 does not lengthen it.
"""
import datetime
import os
import re
import subprocess

from lab import BINARY, Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        (file := c.folder / "year.csv").write_text("meter,ts\n" + "".join(f"1,{datetime.date.today() - datetime.timedelta(days)}\n" for days in range(365)))
        load = lambda: subprocess.run([BINARY, "load", "--url", f"http://{c.nodes['n0']['http']}", "t", file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert load().returncode == 0
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) < 40 FROM t") == [[True]], 60), "nothing expired"
        os.environ.get("CONTROL") or c.sql("ALTER TABLE t SET (retention = '10 years')")
        again, [[found]] = load(), c.rows("SELECT count(*) FROM t")
        said = sum(map(int, re.findall(r"(\d+) (?:rows added|were there already)", again.stdout)))
        demand(again.returncode or said == found, f"{found} rows count, and load exits with 0: {again.stdout.splitlines()[-1].split('/')[-1]}")
