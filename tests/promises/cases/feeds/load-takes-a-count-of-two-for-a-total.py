"""D42: ordinary files load, though a small number at one end is the sum of the only two others in its column.

One has 1,000 meters, of which three have had alarms. CONTROL=1 makes that number one larger."""
from _feeds import CONTROL, count, tool, write
from lab import Cluster, case, demand


@case
def _():
    alarms = {17: 1, 400: 1, 999: 2 + CONTROL}
    files = [[f"m{it},2026-01-01 00:00,{it % 7}.5,{alarms.get(it, 0)}" for it in range(1000)],
             [f"m{it},2026-01-01 00:{15 * it:02},{kwh},0" for it, kwh in enumerate([0.1, 0.1, 0.5 if CONTROL else 0.2])]]
    with Cluster(1) as c:
        for nth, rows in enumerate(files):
            c.sql(f"CREATE TABLE t{nth} (meter TEXT, ts TIMESTAMP, kwh DOUBLE, alarms INT)")
            _, said = tool(c, "load", f"t{nth}", write(c, "a.csv", "meter,ts,kwh,alarms", *rows))
            demand(count(c, f"t{nth}") == len(rows), f"a file of {len(rows)} readings is refused: {said.partition('error: ')[2][:60]}")
