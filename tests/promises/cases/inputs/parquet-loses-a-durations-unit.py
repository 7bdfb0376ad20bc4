"""Two Parquet files with the same durations, in seconds and in nanoseconds, give the same values, once a flag has named the unit.

Kind: a type that only the file's Arrow schema states, as for durations, extension types and a time's zone. CONTROL=1 has one unit.
"""
import datetime

import pyarrow
import pyarrow.parquet

from _outside import CONTROL, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        for meter, unit in enumerate(["s", "s" if CONTROL else "ns"]):
            outage = pyarrow.array([datetime.timedelta(minutes=15)], pyarrow.duration(unit))
            pyarrow.parquet.write_table(pyarrow.table({"meter": [meter], "outage": outage}), c.folder / f"{meter}.parquet")
        command = ["load", "t", c.folder / "0.parquet", c.folder / "1.parquet", "--create"]
        code, said = tool(c, *command)
        if code:
            demand("--duration-unit" in said, said[-200:])
            must(c, *command, "--duration-unit", "s")
        values = c.rows("SELECT DISTINCT outage FROM t ORDER BY 1")
        demand(values == [[900]], f"15 minutes are saved as {values}")
