"""P61: amid corrections, retractions, deletions, an erasure and a wiped node, answers and `verify` agree with the rule."""
import random

from _tools import must
from lab import Cluster, case, demand, until

BILL = "SELECT district, count(*), sum(wh), max(wh) FROM readings GROUP BY 1 ORDER BY 1"


def bill(batches):
    """By the rule: the greatest version wins, and among equals the last row."""
    winners = {}
    for row in (row for rows in batches.values() for row in rows):
        if row[:2] not in winners or winners[row[:2]][2] <= row[2]:
            winners[row[:2]] = row
    by_district = {}
    for *_, district, wh in winners.values():
        by_district.setdefault(district, []).append(wh)
    return [[district, len(each), sum(each), max(each)] for district, each in sorted(by_district.items())]


@case
def _():
    draw = random.Random(61).randrange
    with Cluster(6, erase_within_ms=4000) as c:
        c.sql("""CREATE TABLE readings (meter TEXT, ts TIMESTAMP, version BIGINT, district TEXT, wh INT, PRIMARY KEY (meter, ts))
                 WITH (time_column = 'ts', cluster_by = 'district', version_column = 'version')""")
        c.sql("CREATE MATERIALIZED VIEW days AS SELECT district, date_trunc('day', ts), count(*), sum(wh), max(wh) FROM readings GROUP BY 1, 2")
        batches, earlier = {}, []

        def check(node):
            answer = c.sql(BILL, node=node)
            demand(answer["rows"] == bill(batches), f"{answer['rows']} is not {bill(batches)}")
            earlier.append(answer)

        def save(seq):
            own = seq % 3
            rows = [(f"m{own}-{at}", seq // 3, 1, f"d{own}", draw(1000)) for at in range(50)]
            rows += [(f"m{draw(3)}-{draw(8)}", draw(1 + seq // 3), draw(-1, 3), f"d{draw(4)}", draw(2000)) for _ in range(12)]
            lines = (f"{meter},2026-01-{1 + day:02} 00:00:00,{'' if version < 0 else version},{district},{wh}\n" for meter, day, version, district, wh in rows)
            c.save("readings", f"c{own}", seq, "meter,ts,version,district,wh\n" + "".join(lines))
            batches[seq] = rows

        def retract(seq):
            status, reply = c.call("DELETE", f"/v1/tables/readings/batches/c{seq % 3}/{seq}")
            demand(status == 200, f"{status}: {reply}")
            del batches[seq]

        for seq in range(30):
            save(seq)
            check(f"n{seq % 3}")
        for answer in earlier[::7]:
            demand(c.rows(BILL, as_of=answer["snapshot"]) == answer["rows"], f"snapshot {answer['snapshot']} has changed")
        must(c, "verify", BILL)

        for seq in (29, 4, 17):
            retract(seq)
            check("n0")
        c.sql("DELETE FROM readings WHERE meter = 'm1-3'")
        batches.update({seq: [row for row in rows if row[0] != "m1-3"] for seq, rows in batches.items()})
        check("n0")
        must(c, "verify", BILL)

        demand(until(lambda: all(done for done, in c.rows("SELECT done FROM system.erasures")), 90), "the erasure does not end")
        c.kill("n4")
        c.wipe("n4")
        c.start("n4")
        c.healthy()
        c.kill("n5")
        retract(20)
        for seq in range(30, 36):
            save(seq)
            check("n0")
        demand(c.rows(BILL, cache=False) == bill(batches), "a scan differs from the cache")
        must(c, "verify", BILL)
