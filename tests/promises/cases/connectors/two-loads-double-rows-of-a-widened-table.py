"""P3, P56: two loads of one file at once count no row twice. The file begins with rows beyond the retention, and the table
has had a 17th column added. The first load is paused while the second runs. CONTROL=1 creates the table that wide."""
# Nightly: it is a race.
import signal
import subprocess

from _connectors import CONTROL, ago, tool, write
from _tools import command
from lab import Cluster, case, demand

OLD, YOUNG = 10 * 65_536 + 100, 10_000


@case
def _():
    with Cluster(1) as c:
        columns = ", ".join(f"c{n} INT" for n in range(16 if CONTROL else 15))
        c.sql(f"CREATE TABLE t (ts TIMESTAMP, {columns}) WITH (time_column = 'ts', retention = '30 days')")
        if not CONTROL:
            c.sql("ALTER TABLE t ADD c15 INT")
        old, young = ago(days=40), ago(days=1)
        file = write(c, "rows.csv", "ts,c0", *(f"{old if n < OLD else young},{n}" for n in range(OLD + YOUNG)))
        first = subprocess.Popen(command(c, "load", "t", file))
        while str(c.insist("GET", "/v1/tables/t/batches")).count("~cuts") < 2:
            assert first.poll() is None
        first.send_signal(signal.SIGSTOP)
        code, said = tool(c, "load", "t", file)
        print(said)
        first.send_signal(signal.SIGCONT)
        codes = first.wait(60), code
        [[count]] = c.rows(f"SELECT count(*) FROM t WHERE c0 >= {OLD}")
        demand(count == YOUNG, f"{YOUNG} young rows count as {count}; the loads exit with {codes}")
