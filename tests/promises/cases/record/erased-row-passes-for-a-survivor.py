"""P20, B2: a look back at a deleted meter has all its rows or is a 410, also just as their erasure begins.

With CONTROL=1 the DELETE has a subquery, so that no survivor is sought.
"""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import time

from _common import CONTROL
from lab import Cluster, case, demand


def look_back(c, node, meter, snapshot):
    """Asks until the answer is a 410."""
    sql, deadline = f"SELECT count(*), sum(kwh) FROM t WHERE meter = {meter}", time.monotonic() + 60
    while (reply := c.ask(sql, node, as_of=snapshot))[0] != 410:
        assert time.monotonic() < deadline, reply
        if reply[0] == 200 and reply[1]["complete"]:
            demand(reply[1]["rows"] == [[3, 30]], f"meter {meter} had 3 rows with 30 kWh, and a complete look back gives {reply[1]['rows']}")


@case
def _():
    with Cluster(12, "--regions", "2", "--sites", "6", memory_bytes=512 << 20, erase_within_ms=1500) as c, concurrent.futures.ThreadPoolExecutor(12) as pool:
        c.sql("CREATE TABLE t (meter INT, kwh INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        for day in "123":
            snapshot = c.save("t", day, 1, "meter,kwh,ts\n" + "".join(f"{meter},10,2026-01-0{day}\n" for meter in range(30)), "n3")["snapshot"]
        for meter in range(30):
            c.sql(f"DELETE FROM t WHERE meter = {f'(SELECT {meter})' if CONTROL else meter}")
            list(pool.map(lambda it: look_back(c, f"n{it % 3}", meter, snapshot), range(12)))
