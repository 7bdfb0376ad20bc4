"""P9: a file whose late rows are refused until an upgrade is finalized is then loaded whole, or refused again.

EARLIER names the binary of bb7305f1, and BETWEEN that of f9352a16, which refuses the file. Without that, this release gets it twice.
CONTROL=1 does not try the file before `finalize`.
"""
import datetime
import os
import subprocess

from _releases import CONTROL, EARLIER, THIS, upgrade, use

from lab import Cluster, case, demand, until

BETWEEN = os.environ.get("BETWEEN") and os.path.realpath(os.environ["BETWEEN"])


def rows(meter, *days_ago):
    return "meter,ts\n" + "".join(f"{meter},{datetime.date.today() - datetime.timedelta(days)}\n" for days in days_ago)


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.save("t", "p", 1, rows(1, 40, 1))
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[1]], 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = '1 year')")
        use(BETWEEN or THIS)
        c.kill("n0")
        c.start("n0")
        assert c.healthy()
        (file := c.folder / "late.csv").write_text(rows(2, 46, 45))
        load = lambda: subprocess.run([THIS, "load", "--url", f"http://{c.nodes['n0']['http']}", "t", file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert CONTROL or "finalized" in load().stdout or not BETWEEN
        upgrade(c)
        again, [[found]] = load(), c.rows("SELECT count(*) FROM t WHERE meter = 2")
        demand(again.returncode or found == 2, f"{found} of 2 rows count, and load exits with 0: {again.stdout.splitlines()[-1]}")
