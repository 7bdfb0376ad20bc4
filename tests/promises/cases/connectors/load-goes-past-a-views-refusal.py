"""P56, D43: a row on which a lasting view's query fails stops `load`, which goes on once that row is deleted.
CONTROL=1 has a CHECK refuse the row instead."""
# Nightly: it takes longer than a few seconds.
import time

from _connectors import CONTROL, ago, count, tool, write
from lab import Cluster, case, demand

ROWS, BAD = 131_100, 131_000


@case
def _():
    with Cluster(3) as c:
        ts = ago(days=1)
        for t in ("a", "b", "c", "d", "e", "f"):
            c.sql(f"CREATE TABLE {t} (meter INT, kwh INT, hours INT {'CHECK (hours > 0)' * CONTROL}, ts TIMESTAMP) WITH (time_column = 'ts', retention = '35 days')")
            c.sql(f"CREATE MATERIALIZED VIEW {t}_days WITH (retention = '10 years') AS SELECT date_trunc('day', ts) AS day, sum(kwh / hours) FROM {t} GROUP BY 1")
            lines = [f"{n},4,{int(n != BAD)},{ts}" for n in range(ROWS)]
            code, first = tool(c, "load", t, write(c, "day.csv", "meter,kwh,hours,ts", *lines))
            assert code == 1, first
            time.sleep(1)
            del lines[BAD]
            code, said = tool(c, "load", t, write(c, "day.csv", "meter,kwh,hours,ts", *lines))
            demand(count(c, t) == len(lines), f"the mended file leaves {count(c, t)} of {len(lines)} rows: {said[said.find('error'):][:90]}")
        demand(f"line {BAD + 2}" in first, f"no line is named: {first}")
