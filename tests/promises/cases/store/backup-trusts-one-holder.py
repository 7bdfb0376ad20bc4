"""P53: a backup has the saved values of a trimmed batch, although one holder has a wrong one under a good checksum."""
import os
import subprocess

import pyarrow.parquet
from _forgery import spoil_beside_damage, trimmed_table
from lab import BINARY, Cluster, case, demand


@case
def body():
    with Cluster(3, erase_within_ms=3000) as c:
        right = trimmed_table(c)
        c.kill("n0")
        if not os.environ.get("CONTROL"):
            spoil_beside_damage(c, "n0")
        c.start("n0")
        assert c.healthy()

        place, url = c.folder / "backup", f"http://{c.nodes['n0']['http']}"
        subprocess.run([BINARY, "backup", "--url", url, "--to", place], check=True, capture_output=True)
        parts = [pyarrow.parquet.ParquetFile(path).read() for path in place.rglob("*.parquet")]
        values = [value for part in parts for value in part["x"].to_pylist()]
        demand(sorted(values) == sorted(right), f"the backup has values that were never saved: {list(set(values) - set(right))[:3]}")
