"""P56, D107: a complete night in a pipe keeps both its hours, also under a key such as (id, ts).

CONTROL=1 loads the same bytes as a file.
"""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand

# A night in Berlin, as each wall clock with its instant.
CLOCKS = [(f"2025-10-26 0{hour}:{minute:02}", 1761433200 + 3600 * nth + 60 * minute) for nth, hour in enumerate([1, 2, 2, 3]) for minute in (0, 15, 30, 45)]
WRONG = "SELECT count(*) FROM t WHERE extract(epoch FROM ts) <> truth"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (id INT, meter INT, ts TIMESTAMP, truth DOUBLE PRECISION, PRIMARY KEY (id, ts))")
        rows = [f"{meter},{clock},{truth}" for clock, truth in CLOCKS for meter in range(100)]
        file = write(c, "a.csv", "id,meter,ts,truth", *(f"{nth},{row}" for nth, row in enumerate(rows)))
        # The user adds each flag that a refusal names.
        flags = ["--zone=Europe/Berlin"]
        for flag in ("--repeated-hour=earlier", "--series=meter", None):
            code, said = tool(c, "load", "t", file, *flags) if CONTROL else tool(c, "load", "t", *flags, input=file.read_bytes())
            if code == 0:
                break
            demand(flag and flag.split("=")[0] in said, f"there is no way in: {said[-200:]}")
            flags.append(flag)
        [[wrong]] = c.rows(WRONG)
        demand(not wrong, f"{wrong} readings are an hour off, and load {' '.join(flags)} exits with 0")
