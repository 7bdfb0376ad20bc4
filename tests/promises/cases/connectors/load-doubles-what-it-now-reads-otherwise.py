"""P56, D45: a rotated file is refused, also if its times are now read otherwise than when it was loaded. `--utc-plus west`
reads them as `02dc40cf` did without a flag. CONTROL=1 keeps that reading."""
from _connectors import CONTROL, count, must, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP)")
        file = write(c, "a.csv", "meter,ts", *(f"{meter},2026-01-05 10:00:00 UTC+02:00" for meter in range(100)))
        must(c, "load", "t", file, "--utc-plus", "west")
        code, _ = tool(c, "load", "t", file.rename(c.folder / "a.csv.1"), "--utc-plus", "west" if CONTROL else "east")
        demand(count(c, "t") == 100, f"the rotated file was loaded again with exit code {code}: {count(c, 't')} rows for 100")
