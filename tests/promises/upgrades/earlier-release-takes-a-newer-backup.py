"""P52, P54: 02dc40cf either refuses a backup of this release, or gives the same answers from it.

EARLIER names the binary of 02dc40cf. CONTROL=1 counts exactly.
"""
import os
import pathlib
import sys

import lab
from lab import Cluster, case, demand

sys.path.append(str(pathlib.Path(__file__).parents[1] / "cases/backups"))
from _backups import CONTROL, must, tool  # noqa: E402


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t WITH (time_column = 'ts') AS SELECT now() AS ts, 7 AS meter")
        c.sql(f"CREATE MATERIALIZED VIEW v WITH (retention = '10 years') AS SELECT {'count' if CONTROL else 'approx_count_distinct'}(meter) AS n FROM t")
        must(c, "backup", "--to", c.folder / "nightly")
        lab.BINARY = os.path.realpath(os.environ["EARLIER"])
        with Cluster(1) as earlier:
            if tool(earlier, "restore", "--from", c.folder / "nightly")[0] == 0:
                status, answer = earlier.ask("SELECT n FROM v")
                demand(status == 200 and answer["rows"] == [[1]], f"the restore exits with 0, and the view gets {status} {answer}")
