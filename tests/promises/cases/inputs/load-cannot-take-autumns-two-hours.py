"""A file in local time that runs through the night when summer time ends is loaded whole with --zone alone. Its order
shows which hour is which. Without --zone, the rows that replace others are not reported as added.

Kind: any export in local time that covers that night, oldest or newest first, of one series or several.
CONTROL=1 has a day in September.
"""
from _outside import CONTROL, count, local_times, must, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        times = local_times("Europe/Vienna", "2025-09-25 22:00" if CONTROL else "2025-10-25 22:00", 100, 15)
        by_time = [f"{meter};{time:%d.%m.%Y %H:%M};{nth}" for nth, time in enumerate(times) for meter in "ab"]
        by_meter = sorted(by_time, key=lambda row: row[0])
        for nth, rows in enumerate([by_time, by_meter, by_time[::-1], by_meter[::-1]]):
            c.sql(f"CREATE TABLE t{nth} (meter TEXT, von TIMESTAMP, wh INT, PRIMARY KEY (meter, von))")
            code, said = tool(c, "load", f"t{nth}", write(c, "day.csv", "meter;von;wh", *rows), "--zone", "Europe/Vienna")
            saved = [wh for [wh] in c.rows(f"SELECT wh FROM t{nth} ORDER BY meter, von")]
            demand(code == 0 and saved == list(range(100)) * 2, f"exit {code} with {len(saved)} of 200 quarter hours: {said[-200:]}")
        c.sql("CREATE TABLE utc (meter TEXT, von TIMESTAMP, wh INT, PRIMARY KEY (meter, von))")
        said = must(c, "load", "utc", c.folder / "day.csv")
        demand(f" {count(c, 'utc')} rows added" in said, f"{count(c, 'utc')} rows count, and it says {said[-200:]}")
