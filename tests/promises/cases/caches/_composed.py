"""Standing queries of several tables, cached, uncached and looking back, while one table changes at a time: `_composed.py SEED SECONDS [NODES]`."""
import collections
import concurrent.futures
import datetime
import random
import sys
import time

from lab import Cluster, case, demand

SEED, END, NODES = int(sys.argv[1]), time.monotonic() + int(sys.argv[2]), int((sys.argv[3:] or [6])[0])
r, counts, wrong = random.Random(SEED), collections.Counter(), []
NOW = datetime.datetime.now(datetime.UTC).replace(tzinfo=None, minute=0, second=0, microsecond=0)
TABLES = dict(a=("", ", cluster_by = 'g'"), b=(", PRIMARY KEY (m, ts)", ", cluster_by = 'g'"), c=(", PRIMARY KEY (m)", ""), d=("", ", expiry = 'row', cluster_by = 'm'"))
AGGREGATES = ["count(*)", "sum(v)", "max(v)", "min(v)", "count(DISTINCT m)", "count(DISTINCT g)", "arg_max(v, ts)", "approx_count_distinct(m)", "count(v) FILTER (WHERE g = 1)",
              "mode() WITHIN GROUP (ORDER BY v)", "approx_quantile(v, 0.5)", "sum(DISTINCT v)", "bit_or(v)", "round(avg(v))::int", "round(var_pop(v))::int"]


def moment():
    return NOW - datetime.timedelta(days=r.randrange(12) * 5, minutes=r.choice([0, 0, 20, 90]))


def test(of=""):
    return r.choice([f"{of}m = {r.randrange(12)}", f"{of}m IN ({r.randrange(12)}, {r.randrange(12)})", f"{of}g = {r.randrange(4)}", f"{of}g IN (0, {r.randrange(4)})", f"{of}v > {r.randrange(9)}",
                     f"{of}ts >= '{moment()}'", f"{of}ts < '{moment()}'", f"{of}ts::date = '{moment().date()}'", f"date_trunc('day', {of}ts) >= '{moment()}'", f"{of}g IS NULL",
                     f"({of}ts IS NULL OR {of}ts > '{moment()}')", f"coalesce({of}g, 1) = 1", "true", "true", "true", "true"])


def relation(depth):
    """Something with the columns m, g, ts and v."""
    if depth == 0:
        name = r.choice([*TABLES, *TABLES, "a_days", "b_days", "d_days", "a_hours"])
        return r.choice([name, f"(SELECT m, g, ts, v FROM {name} WHERE {test()})"])
    x, y, f, key = relation(depth - 1), relation(r.randrange(depth)), r.choice(AGGREGATES), r.choice(["m", "m", "g", "ts"])
    return "(" + r.choice([
        f"SELECT x.m, y.g, x.ts, y.v FROM {x} x {r.choice(['', 'LEFT', 'RIGHT', 'FULL'])} JOIN {y} y ON x.{key} = y.{key} AND x.m = y.m AND {test(r.choice(['x.', 'y.']))} WHERE {test(r.choice(['x.', 'y.']))}",
        f"SELECT x.m, y.g, x.ts, x.v FROM {x} x JOIN {y} y USING (m)",
        f"SELECT m, g, ts, v FROM {x} x {r.choice(['UNION ALL', 'UNION', 'EXCEPT'])} SELECT m, g, ts, v FROM {y} y",
        f"SELECT m, g, ts, v FROM {x} x WHERE {key} {r.choice(['', 'NOT'])} IN (SELECT {key} FROM {y} y WHERE {test()})",
        f"SELECT m, g, ts, v FROM {x} x WHERE {r.choice(['', 'NOT'])} EXISTS (SELECT 1 FROM {y} y WHERE y.{key} = x.{key} AND {test('y.')})",
        f"SELECT m, g, ts, v + (SELECT {f} FROM {y} y)::int v FROM {x} x",
        f"SELECT m, g, ts, (SELECT {f} FROM {y} y WHERE y.{key} = x.{key})::int v FROM {x} x",
        f"SELECT m, g, ts, v FROM {x} x WHERE ts >= (SELECT max(ts) FROM {y} y WHERE {test()}) - interval '20 days'",
        f"SELECT m, g, max(ts) ts, ({f})::int v FROM {x} x GROUP BY {r.choice(['m, g', 'ROLLUP (m, g)'])}",
        f"SELECT m, g, ts, v FROM {x} x ORDER BY 3 DESC, 4, 1, 2 LIMIT 7",
        f"SELECT DISTINCT ON (m) m, g, ts, v FROM {x} x ORDER BY m, ts DESC, v, g",
        f"SELECT m, g, ts, (sum(v) OVER (PARTITION BY {key}))::int v FROM {x} x",
        f"SELECT x.m, x.g, x.ts, z.v FROM {x} x, LATERAL (SELECT y.v FROM {y} y WHERE y.m = x.m AND y.ts <= x.ts ORDER BY y.ts DESC, y.v LIMIT 1) z",
    ]) + ")"


def question():
    keys = r.choice(["m", "g", "m, g", "date_trunc('day', ts)", "date_trunc('hour', ts), g", "date_trunc('month', ts), m", "true::int"])
    measures, tail = r.sample(AGGREGATES, 2), r.choice(["", "", "", f"HAVING {r.choice(AGGREGATES)} > 2", f"ORDER BY 1 DESC, {keys} LIMIT 3", f"ORDER BY {keys} LIMIT 3"])
    return f"SELECT {', '.join(measures)}, {keys} FROM {relation(r.choice([0, 0, 1, 1, 2]))} q WHERE {test()} AND {test()} GROUP BY {keys} {tail}"


def change(c, seq):
    t = r.choice(list(TABLES))
    if (roll := r.random()) < 0.55 or seq < 20:
        maybe, same = lambda it: "" if r.random() < 0.1 else it, r.random() < 0.6 and (r.randrange(4), moment())
        rows = [(r.randrange(12), *(same or (maybe(r.randrange(4)), moment() if TABLES[t][0] else maybe(moment()))), maybe(r.randrange(9))) for _ in range(r.choice([1, 3, 12]))]
        change.saved.append(path := f"/v1/tables/{t}/batches/p{r.randrange(5)}/{seq}")
        return path, rows, c.call("PUT", path, "m,g,ts,v\n" + "".join(",".join(map(str, it)) + "\n" for it in rows), r.choice(list(c.nodes)), "text/csv")
    if roll < 0.65:
        return (path := r.choice(change.saved[-20:])), c.call("DELETE", path)
    sql = r.choice([f"UPDATE {t} SET {r.choice('vg')} = {r.randrange(4)} WHERE m = {r.randrange(12)} AND {test()}"] * 4 + [f"DELETE FROM {t} WHERE m = {r.randrange(12)} AND {test()}"] * 3
                   + [f"ALTER TABLE {t} SET (retention = '{r.choice([33, 43, 53, 90, 90])} days')"] * 2 + [f"DELETE FROM {t}_days WHERE g = {r.randrange(4)}", f"ALTER TABLE {t} ADD c{seq} INT DEFAULT 1"])
    return sql, c.ask(sql)[0]


def compare(c, sql, past, node):
    rows = lambda it: sorted(map(str, it["rows"]))
    status, cached = c.ask(sql, node)
    counts[f"cached {status}"] += 1
    if status != 200:
        return status != 400 and print(sql, status, cached)
    for kind, earlier, options in [("uncached", cached, {"cache": False}), ("past", then := r.choice(past or [cached]), {"as_of": then["snapshot"]})]:
        status, other = c.ask(sql, node, **options)
        counts[f"{kind} {status}"] += 1
        if status == 500 or status == 200 and other["snapshot"] == earlier["snapshot"] and rows(other) != rows(earlier):
            wrong.append(f"{kind} at {earlier['snapshot']}: {sql}\n  {rows(earlier)}\n  {rows(other) if status == 200 else other}")
            return print("WRONG", wrong[-1][:2500])
    past[:] = [*past[-12:], cached]
    return True


@case
def _():
    with Cluster(NODES, erase_within_ms=[6000, 86_400_000][SEED % 2], epoch_batches=4) as c, concurrent.futures.ThreadPoolExecutor(6) as pool:
        for t, (key, options) in TABLES.items():
            c.sql(f"CREATE TABLE {t} (m INT, g INT, ts TIMESTAMP, v INT{key}) WITH (time_column = 'ts'{options})")
            c.sql(f"CREATE MATERIALIZED VIEW {t}_days WITH (retention = 'forever') AS SELECT m, g, date_trunc('day', ts) ts, max(v) v FROM {t} GROUP BY 1, 2, 3")
            c.sql(f"CREATE MATERIALIZED VIEW {t}_hours AS SELECT min(m) m, g, date_trunc('hour', ts) ts, max(v) v, count(*), sum(v), count(DISTINCT m) d FROM {t} GROUP BY 2, 3")
        change.saved, standing, seq = [], {}, 0
        while time.monotonic() < END:
            print(seq := seq + 1, change(c, seq))
            while len(standing) < 30 and seq > 20:
                standing[question()] = ([], f"n{r.randrange(min(NODES, 2))}")
            are_kept = list(pool.map(lambda it: compare(c, it, *standing[it]), list(standing)))
            standing = {sql: it for (sql, it), is_kept in zip(standing.items(), are_kept, strict=True) if is_kept and r.random() > 0.05}
        print(dict(counts))
        demand(not wrong and not c.panics(), f"{len(wrong)} answers differ")
