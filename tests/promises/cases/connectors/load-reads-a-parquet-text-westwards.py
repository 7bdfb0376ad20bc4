"""D44: a time such as `10:00 UTC+02:00` in a Parquet file's text goes by `--utc-plus east`, or stops the load.
CONTROL=1 has it in CSV."""
import pyarrow
import pyarrow.parquet

from _connectors import CONTROL, tool, write
from lab import Cluster, case, demand

TIME = "2026-01-05 10:00 UTC+02:00"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP)")
        file = write(c, "rows", "ts", TIME)
        if not CONTROL:
            pyarrow.parquet.write_table(pyarrow.table({"ts": [TIME]}), file)
        code, _ = tool(c, "load", "t", file, "--utc-plus", "east")
        rows = c.rows("SELECT ts FROM t")
        demand(rows == ([] if code else [["2026-01-05T08:00:00Z"]]), f"{TIME} is saved as {rows}")
