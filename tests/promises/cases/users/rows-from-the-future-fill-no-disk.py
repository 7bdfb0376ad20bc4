"""P33: with expiry by row, a row that is years ahead keeps no other on the disk, and the status names its producer."""
# Nightly: it takes longer than a few seconds.
import datetime
import random

from lab import Cluster, case, demand, until


def stored_bytes(c):
    try:
        return sum(path.stat().st_size for path in (c.data("n0") / "shards").rglob("*") if path.is_file())
    except FileNotFoundError:
        return stored_bytes(c)


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE plain (meter INT, ts TIMESTAMP, wh BIGINT) WITH (time_column = 'ts', retention = '20 seconds', expiry = 'row')")
        c.sql("CREATE TABLE keyed (meter INT, ts TIMESTAMP, wh BIGINT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', retention = '20 seconds')")
        for seq in range(5):
            for table in ("plain", "keyed"):
                now = datetime.datetime.now(datetime.UTC).replace(tzinfo=None)
                rows = "".join(f"{meter},{now},{random.getrandbits(62)}\n" for meter in range(10_000))
                c.save(table, "ahead", seq, f"meter,ts,wh\n{rows}{seq},2041-01-01,1\n")
        noise_bytes = 2 * 5 * 10_000 * 62 // 8
        demand(c.state()["clocks_ahead"] == {"plain": ["ahead"], "keyed": ["ahead"]}, f"the status has {c.state().get('clocks_ahead')}")
        demand(until(lambda: stored_bytes(c) < noise_bytes / 5, 120), f"the disk still has {stored_bytes(c)} bytes, for ten rows")
        demand(c.rows("SELECT (SELECT count(*) FROM plain), (SELECT count(*) FROM keyed)") == [[5, 5]], "the rows from the future are gone too")
