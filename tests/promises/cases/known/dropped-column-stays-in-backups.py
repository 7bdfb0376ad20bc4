"""X7: a backup that is made after a column was dropped lacks its values. CONTROL=1 overwrites them first."""
import os
import subprocess

import pyarrow.parquet as parquet
from lab import BINARY, Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, owner TEXT)")
        c.save("t", "p", 1, "meter,owner\n1,private\n")
        if os.environ.get("CONTROL"):
            c.sql("UPDATE t SET owner = NULL")
        c.sql("ALTER TABLE t DROP COLUMN owner")
        subprocess.run([BINARY, "backup", "--to", c.folder / "backup", "--url", c.nodes["n0"]["http"]], check=True, capture_output=True)
        rows = [row for file in (c.folder / "backup").rglob("*.parquet") for row in parquet.read_table(file).to_pylist()]
        assert rows
        demand("private" not in str(rows), f"the backup has {rows}")
