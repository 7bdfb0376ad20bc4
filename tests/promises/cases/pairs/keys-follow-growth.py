"""P61, P64, P48: the keys of collectors with foreign meters move to new workers, beside ALTER TABLE, an erasure, expiry and a lasting view.

CONTROL=1 gives no collector a meter of another district.
"""
# Nightly: it takes longer than a few seconds.
import datetime as dt
import os

from lab import Cluster, case, demand, until

CONTROL, COLLECTORS, ROUNDS = bool(os.environ.get("CONTROL")), 12, 30
FIRST = dt.datetime.now(dt.UTC).replace(tzinfo=None, hour=0, minute=0, second=0, microsecond=0) - dt.timedelta(days=50)


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter INT, district INT, ts TIMESTAMP, v INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', cluster_by = 'district', retention = '60 days')")
        c.sql("CREATE MATERIALIZED VIEW days WITH (retention = 'forever') AS SELECT meter, ts::date AS day, count(*) AS n, sum(v) AS total FROM t GROUP BY 1, 2")
        model = {}

        def report(day):
            """Each collector reads its ten meters, and corrects an earlier reading of one, or of its neighbour's."""
            before = [it["rows"] for it in c.state()["partitions"]] + [0]
            for nth in range(COLLECTORS):
                rows = [(10 * nth + it, day) for it in range(10)] + [(10 * ((nth + 1 - CONTROL) % COLLECTORS), day // 2)] * (day > 0)
                c.save("t", f"c{nth}", day, "meter,district,ts,v\n" + "".join(f"{m},{m // 10},{FIRST + dt.timedelta(days=d)},{day}\n" for m, d in rows))
                model.update(dict.fromkeys(rows, day))
            return [it["rows"] - old for it, old in zip(c.state()["partitions"], before, strict=False)]

        def check(sql, when):
            expected = {}
            for (meter, _), v in model.items():
                expected[meter] = [expected.get(meter, [0, 0])[0] + 1, expected.get(meter, [0, 0])[1] + v]
            demand({meter: [int(n), int(total)] for meter, n, total in c.rows(sql)} == expected, f"{when}, {sql} is wrong")

        for day in range(ROUNDS):
            if day == 3:
                c.cli("up", "--nodes", "6")
                assert until(lambda: len(c.state()["partitions"]) == 2, 60) and c.healthy()
            if day > 3 and day % 4 == 0:
                c.sql(f"ALTER TABLE t ADD COLUMN x{day} INT DEFAULT 7")
            if day > 3 and day % 4 == 2:
                c.sql(f"DELETE FROM t WHERE meter % 10 = {day % 9 + 1}")
                model = {key: v for key, v in model.items() if key[0] % 10 != day % 9 + 1}
            new = report(day)
            check("SELECT meter, count(*), sum(v) FROM t GROUP BY 1", f"on day {day}")
        demand(max(new) <= 0.75 * sum(new), f"the partitions get {new} of the new rows")

        assert until(lambda: not c.rows("SELECT 1 FROM system.erasures WHERE NOT done"), 120)
        c.sql("ALTER TABLE t SET (retention = '25 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t")[0][0] < len(model) / 3, 120)
        check("SELECT meter, sum(n), sum(total) FROM days GROUP BY 1", "after rows of both owners have expired")
