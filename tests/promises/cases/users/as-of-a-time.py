"""`as_of` takes a time over HTTP, in SET and in `verify`, and names the snapshot that held then."""
# Nightly: it takes longer than a few seconds.
import subprocess
import time
from datetime import datetime, timezone

from lab import BINARY, Cluster, case, demand

SUM = "SELECT sum(n) FROM t"


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        time.sleep(61)
        then = datetime.now(timezone.utc).isoformat()
        c.save("t", "p", 2, "n\n2\n")
        status, answer = c.ask(SUM, as_of=then)
        demand(status == 200 and answer["rows"] == [[1]], f"over HTTP it gave {status} {answer}")
        demand(c.ask(SUM, as_of=answer["snapshot"])[1]["rows"] == [[1]], "the snapshot that it names has another answer")
        with c.pg() as connection:
            connection.execute(f"SET as_of = '{then}'")
            demand(connection.execute(SUM).fetchall() == [(1,)], "SET as_of chose another snapshot")
        verified = subprocess.run([BINARY, "verify", "--url", "http://" + c.nodes["n0"]["http"], "--as-of", then, SUM], capture_output=True, text=True)
        demand(verified.returncode == 0 and f"snapshot {answer['snapshot']}" in verified.stdout, f"verify gave {verified}")
        for bad, expected in [("yesterday", 400), (-1, 400), ("2001-01-01T00:00:00Z", 410), ("2999-01-01T00:00:00Z", 400)]:
            demand(c.ask(SUM, as_of=bad)[0] == expected, f"{bad} got {c.ask(SUM, as_of=bad)}")
