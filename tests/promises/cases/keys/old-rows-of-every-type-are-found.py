"""Corrections supersede daily rows of every type, in large copies of the log and in segments, and a view follows (P16, P61).

Without the trigger no row is corrected.
"""
import datetime
import os
import random

from lab import Cluster, case, demand, until

METERS, DAYS, FIRST_DAY = 1500, 8, datetime.date(1969, 12, 20)
TOTALS = "SELECT ok, count(*) AS n, sum(wh) AS wh, sum(volt) AS volt, count(note) AS notes FROM t GROUP BY ok"


@case
def old_rows_of_every_type_are_found():
    chance, counting, seqs = random.Random(1), {}, iter(range(1000))

    def save(cluster, keys):
        rows = {key: (chance.random() < 0.5, chance.randrange(900), chance.randrange(999) / 4, chance.choice(["", "a"])) for key in keys}
        lines = (f"{meter},{FIRST_DAY + datetime.timedelta(day)},{ok},{wh},{volt},{note}".lower() for (meter, day), (ok, wh, volt, note) in rows.items())
        cluster.save("t", "p", next(seqs), "\n".join(["m,day,ok,wh,volt,note", *lines]))
        counting.update(rows)

    def correct(cluster):
        for _ in range(3):
            if not os.environ.get("CONTROL"):
                save(cluster, chance.sample(sorted(counting), 40))
            groups = [[row for row in counting.values() if row[0] == ok] for ok in (False, True)]
            right = [[rows[0][0], len(rows), sum(r[1] for r in rows), sum(r[2] for r in rows), sum(r[3] != "" for r in rows)] for rows in groups]
            found = sorted([ok, n, int(wh), volt, notes] for ok, n, wh, volt, notes in cluster.rows(TOTALS))
            demand(found == right, f"{found} is not {right}")

    with Cluster(3) as cluster:
        columns = "m INT, day DATE, ok BOOLEAN, wh BIGINT, volt DOUBLE PRECISION, note TEXT"
        cluster.sql(f"CREATE TABLE t ({columns}, PRIMARY KEY (m, day)) WITH (time_column = 'day')")
        cluster.sql(f"CREATE MATERIALIZED VIEW totals AS {TOTALS}")
        for first in range(0, 3 * DAYS, DAYS):
            save(cluster, [(meter - 700, day) for day in range(first, first + DAYS) for meter in range(METERS)])
            correct(cluster)
        demand(until(lambda: all(any(cluster.data(f"n{n}").rglob("*.segment")) for n in range(3)), 60), "nothing is flushed")
        correct(cluster)
