"""P56, P33: a file that 02dc40cf has loaded brings no expired row back once its table is wider. CONTROL=1 adds no column."""
import datetime
import subprocess

from _releases import CONTROL, EARLIER, THIS
from lab import Cluster, case, demand, until

ROWS = 65_536


@case
def _():
    with Cluster(1) as c:
        c.sql(f"CREATE TABLE t (ts TIMESTAMP, {', '.join(f'c{n} INT' for n in range(15))}) WITH (time_column = 'ts')")
        old, young = (f"{datetime.date.today() - datetime.timedelta(days)},1\n" for days in (40, 1))
        file = c.folder / "rows.csv"
        load = ["load", "t", file, "--url", c.nodes["n0"]["http"]]
        file.write_text("ts,c0\n" + old * ROWS)
        subprocess.run([EARLIER, *load], check=True)
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[0]], 90)
        if not CONTROL:
            c.sql("ALTER TABLE t ADD COLUMN note TEXT")
        file.write_text(file.read_text() + young * 5)
        subprocess.run([THIS, *load], check=False)
        [[count]] = c.rows("SELECT count(*) FROM t")
        demand(count == 5, f"of {ROWS} expired rows and 5 new ones, {count} count")
