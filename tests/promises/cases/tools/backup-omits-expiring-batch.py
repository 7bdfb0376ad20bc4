"""P53: a backup has exactly the rows of the snapshot that it names, although batches keep expiring while it runs.

A relay slows the backup as a large cluster would. CONTROL=1 gives the table a retention under which nothing expires.
"""
# Nightly: a busy machine can miss one of its deadlines.
import datetime
import json
import re
import time

import pyarrow.parquet

from _tools import CONTROL, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql(f"CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '2 {'days' if CONTROL else 'seconds'}')")
        now = datetime.datetime.now(datetime.UTC)
        for seq in range(90):
            c.save("t", "p", seq, f"ts\n{(now + datetime.timedelta(seconds=seq + 1)).isoformat()}\n")
        rows_at = {}

        def note_and_delay(_, reply):
            if b'"manifest"' in reply:
                inventory = json.loads(reply)
                rows_at[inventory["manifest"]["snapshot"]] = sum(shard["rows"] for shard in inventory["shards"])
                time.sleep(2.5)
            return reply
        code, said = tool(c, "backup", "--to", c.folder / "backup", url=relay(c, note_and_delay))
        demand(code == 0, f"the backup fails: {said}")
        snapshot = int(re.search(r"snapshot (\d+) is in", said)[1])
        rows = sum(pyarrow.parquet.read_metadata(path).num_rows for path in (c.folder / "backup").glob("tables/t/*.parquet"))
        demand(rows == rows_at[snapshot], f"snapshot {snapshot} has {rows_at[snapshot]} rows, and its backup {rows}")
