"""P44, D76: a keyed feed whose rows come in no order keeps its pace as its history grows, and stays readable.

One client sends 6 million readings in a random order, in batches of 10,000, and a count follows each 500,000. The last
million may take four times as long as the second. CONTROL=1 sends them in the order of their times.
"""
# Nightly: it takes longer than a few seconds.
import os
import time

import numpy as np

from _limits import arrow, save
from lab import Cluster, case, demand

METERS, TIMES, EACH, MILLION, NOW = 50_000, 120, 10_000, 1_000_000, int(time.time()) // 3600 * 3600


@case
def _():
    with Cluster(3) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        all_keys = np.arange(METERS * TIMES) if os.environ.get("CONTROL") else np.random.default_rng(1).permutation(METERS * TIMES)
        seconds = []
        for million in range(0, len(all_keys), MILLION):
            began = time.monotonic()
            for first in range(million, million + MILLION, EACH):
                keys = all_keys[first:first + EACH]
                save(c, "t", "feed", first, arrow(meter=(keys % METERS).astype(np.int32), ts=NOW - (TIMES - keys // METERS) * 1800, wh=(keys % 17).astype(np.int32)))
                if (first + EACH) % (MILLION // 2) == 0:
                    answer = c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t"}, seconds=60)
                    demand(answer["rows"] == [[first + EACH]], f"{first + EACH} rows count as {answer['rows']}")
            seconds.append(round(time.monotonic() - began, 1))
            print(f"million {len(seconds)} took {seconds[-1]} s", flush=True)
            demand(len(seconds) < 3 or seconds[-1] <= 4 * max(seconds[1], 2), f"each million rows took so many seconds: {seconds}")
