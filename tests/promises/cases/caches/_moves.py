"""Sliding dashboards over meters that move between collectors and regions, against DuckDB: `_moves.py SEED SECONDS`.

The seed chooses whether the table has a key. Rows are corrected, deleted, erased and expire meanwhile.
"""
import collections
import concurrent.futures
import datetime
import random
import sys
import time

import duckdb

from lab import Cluster, case, demand

SEED, END = int(sys.argv[1]), time.monotonic() + int(sys.argv[2])
r, IS_KEYED, counts = random.Random(SEED), SEED % 3 > 0, collections.Counter()
START = datetime.datetime.now(datetime.UTC).replace(tzinfo=None, hour=0, minute=0, second=0, microsecond=0) - datetime.timedelta(20)
MEASURES = ["count(*)", "sum(wh)", "max(wh)", "min(wh)", "count(DISTINCT meter)", "count(DISTINCT district)", "median(wh)", "percentile_disc(0.9) WITHIN GROUP (ORDER BY wh)"]


def at(tick, seconds=0):
    return START + datetime.timedelta(minutes=15 * tick, seconds=seconds)


def dashboard():
    keys = r.choice([[], [], ["meter"], ["district"], ["meter", "district"], ["date_trunc('hour', ts)"]])
    items = [f"extract(epoch FROM {it})" if "ts" in it else it for it in keys] + r.sample(MEASURES, r.choice([1, 1, 3]))
    where = r.choice(["true", f"meter = {r.randrange(12)}", "meter = {meter}", f"meter IN {tuple(r.sample(range(12), 3))}", f"district = {r.randrange(4)}", f"district = {r.randrange(4)} AND meter = {r.randrange(12)}"])
    where += r.choice(["", " AND ts >= '{low}'", " AND ts > '{low}'", " AND ts >= '{low}' AND ts < '{high}'", " AND ts <= '{high}'"])
    top = f" ORDER BY {len(keys) + 1} DESC, {', '.join(keys)} LIMIT 3" if keys and r.random() < 0.3 else ""
    return f"SELECT {', '.join(items)} FROM t WHERE {where}" + f" GROUP BY {', '.join(keys)}" * bool(keys) + top, r.choice([2, 8, 30, 100]), r.choice([-1, 1, 1, 5])


@case
def _():
    duck, homes, boards, past = duckdb.connect(config={"threads": 1}), {it: it % 6 for it in range(600)}, [dashboard() for _ in range(40)], []
    table = f"CREATE TABLE t (meter BIGINT, district INT, ts TIMESTAMP, wh INT{', PRIMARY KEY (meter, ts)' * IS_KEYED})"
    duck.sql(table)
    plain = lambda rows: sorted(([it if it is None else float(it) for it in row] for row in rows), key=str)
    with Cluster(12, "--regions", "2", "--sites", "6", erase_within_ms=r.choice([6000, 86_400_000]), fan_in=r.choice([2, 64]), memory_bytes=512 << 20) as c, concurrent.futures.ThreadPoolExecutor(6) as pool:
        c.sql(table + " WITH (time_column = 'ts'" + ", expiry = 'row'" * (not IS_KEYED) + ", cluster_by = 'district'" * r.randrange(2) + ")")
        if r.random() < 0.5:
            c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT meter, district, date_trunc('hour', ts), count(*), sum(wh), max(wh) FROM t GROUP BY 1, 2, 3")

        def save(producer, tick, rows, node):
            c.save("t", producer, tick, "meter,district,ts,wh\n" + "".join(",".join(map(str, it)) + "\n" for it in rows), node)
            duck.sql(f"INSERT {'OR REPLACE' * IS_KEYED} INTO t VALUES " + ", ".join(f"({m}, {d}, '{ts}', {wh})" for m, d, ts, wh in rows))

        tick = oldest = 0
        while time.monotonic() < END:
            tick += 1
            homes[r.randrange(12)] = r.randrange(6)
            if r.random() < 0.02:
                homes |= {it: (homes[it] + 1) % 6 for it in range(400)}
            for home in range(6):
                if r.random() < 0.9:
                    save(f"p{home}", tick, [(it, home % 4, at(tick, 20), r.randrange(10**5)) for it in homes if homes[it] == home], f"n{home}")
            if r.random() < 0.4:
                save(f"editor{r.randrange(3)}", tick, [(it, r.randrange(4), at(r.randint(oldest, tick + 2), 20), r.randrange(10**5)) for it in r.sample(range(12), 3)], r.choice(list(c.nodes)))
            if r.random() < 0.2:
                where = f"WHERE meter = {r.randrange(12)}" + r.choice(["", f" AND ts < '{at(tick - 5)}'", f" AND ts > '{at(tick - 9)}'"])
                c.sql(change := r.choice([f"DELETE FROM t {where}", f"UPDATE t SET wh = wh + 1, district = 3 - district {where}"]))
                duck.sql(change)
            if tick % 40 == 0:
                oldest = tick - 25
                c.sql(f"ALTER TABLE t SET (retention = '{int(time.time() - at(oldest - 5).replace(tzinfo=datetime.UTC).timestamp())} seconds')")
                time.sleep(6)
                c.sql("ALTER TABLE t SET (retention = 'forever')")
                duck.sql(f"DELETE FROM t WHERE ts < '{c.rows('SELECT min(ts) FROM t', cache=False)[0][0][:-1]}'")
            asked = [sql.format(meter=r.randrange(12), low=at(tick - length - lag, r.randrange(40)), high=at(tick - lag, r.randrange(40))) for sql, length, lag in boards for _ in range(3)]
            asked = [(sql, {}, plain(duck.sql(sql).fetchall())) for sql in asked] + r.sample(past, min(len(past), 10))
            for (sql, options, due), (status, body) in zip(asked, pool.map(lambda it: c.ask(it[0], f"n{random.randrange(2)}", **it[1]), asked)):
                counts[status] += 1
                demand(status != 200 or plain(body["rows"]) == due, f"at tick {tick}, {sql} {options} gives {str(body.get('rows'))[:300]}, not {str(due)[:300]}")
                demand(status in (200, 429, 503) or options and status == 410, f"{sql}: {body}")
                if status == 200 and len(due) < 50:
                    past = [*past[-2000:], (sql, {"as_of": body["snapshot"]}, due)]
        print(tick, "ticks", dict(counts))
        demand(not (hidden := [it for node in c.nodes for it in c.log(node).splitlines() if "hides a bug" in it or "panicked" in it]), hidden[:1])
