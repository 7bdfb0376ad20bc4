"""A district that reaches another partition costs a dashboard its own groups, and not all the others again.

CONTROL=1 leaves the visiting meters in their own districts.
"""
import os

from lab import Cluster, case, demand

CONTROL, DISTRICTS, METERS_EACH = bool(os.environ.get("CONTROL")), 24, 160
STATS = "SELECT district, count(*), sum(wh), count(DISTINCT meter), approx_quantile(wh, 0.5) FROM t GROUP BY 1 ORDER BY 1"


@case
def _():
    with Cluster(12) as c:
        c.sql("CREATE TABLE t (meter INT, district INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', cluster_by = 'district')")
        c.healthy()

        def save(producer, seq, hour, rows):
            lines = (f"{meter},{district},2024-01-01 0{hour}:00:00,{meter ** 3 % 1_000_003}\n" for meter, district in rows)
            c.save("t", producer, seq, "meter,district,ts,wh\n" + "".join(lines))

        def moved_bytes():
            answer = c.sql(STATS)
            demand(answer["rows"] == c.rows(STATS, "n1", cache=False), "the cached groups differ from fresh ones")
            return answer["stats"]["bytes_moved"]

        for district in range(DISTRICTS):
            save(f"c{district}", 0, 0, [(district * METERS_EACH + nth, district) for nth in range(METERS_EACH)])
        # The rows of a visitor stay with its old owner, so all districts but the first lie in several partitions.
        save("editor", 0, 1, [(home * METERS_EACH + district, district) for district in range(1, DISTRICTS) for home in range(1, 9)])
        first = moved_bytes()
        save("editor", 1, 1, [(home * METERS_EACH + 30, home if CONTROL else 0) for home in range(1, 9)])
        second = moved_bytes()
        demand(2 * second < first, f"eight readings moved {second} B, and the whole dashboard {first}")
