"""A keyed feed whose rows come in a random order, or with CONTROL=1 in that of their times."""
import os
import time

import numpy as np

from _limits import arrow, save
from lab import Cluster, demand

METERS, EACH, MILLION, NOW = 50_000, 10_000, 1_000_000, int(time.time()) // 3600 * 3600


def feed_keeps_its_pace(times, **settings):
    with Cluster(3, **settings) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts timesTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        all_keys = np.arange(METERS * times) if os.environ.get("CONTROL") else np.random.default_rng(1).permutation(METERS * times)
        seconds = []
        for million in range(0, len(all_keys), MILLION):
            began = time.monotonic()
            for first in range(million, million + MILLION, EACH):
                keys = all_keys[first:first + EACH]
                save(c, "t", "feed", first, arrow(meter=(keys % METERS).astype(np.int32), ts=NOW - (times - keys // METERS) * 1800, wh=(keys % 17).astype(np.int32)))
                if (first + EACH) % (MILLION // 2) == 0:
                    answer = c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t"}, seconds=60)
                    demand(answer["rows"] == [[first + EACH]], f"{first + EACH} rows count as {answer['rows']}")
            seconds.append(round(time.monotonic() - began, 1))
            print(f"million {len(seconds)} took {seconds[-1]} s", flush=True)
            demand(len(seconds) < 3 or seconds[-1] <= 4 * max(seconds[1], 2), f"each million rows took so many seconds: {seconds}")
