"""Random views that outlive their rows, against the same query of a table that keeps them: `_views.py SEED ROUNDS`."""
import datetime
import random
import sys

from lab import Cluster, case, demand, until
from _retention import ago

COLUMNS = dict(m="BIGINT", d="TEXT", i="INT", k="DECIMAL(12,3)", w="DECIMAL(30,4)", x="DOUBLE PRECISION", b="BOOLEAN", dt="DATE", tm="TIME")
VALUES = dict(m=[1, 2, 3, 4, 5, -2**63, 2**63 - 1], d=["a", "B", '""', "é", "a ", "z" * 300, ""], i=[0, 1, -1, 7, 2**31 - 1, -2**31, ""],
              k=["0", "1.5", "-999999999.999", "0.001", "2.0005", ""], w=["1e25", "-3.0001", "0", ""], b=["true", "false", ""],
              x=["0", "-0", "1e300", "0.1", "1e-310", "-2.5", "-1e300", ""], dt=["2020-01-01", "1960-02-29", ""], tm=["00:00:00", "13:14:15.5", ""])
KEYS = ["m", "d", "b", "i", "k", "x", "dt", "tm", "ts", "date_trunc('day', ts)", "ts::date", "date_trunc('month', ts)", "m % 2", "upper(d)", "k / 3", "i > 0",
        "date_trunc('day', ts AT TIME ZONE 'Asia/Kolkata')", "extract(hour FROM ts)", "time_bucket('1 week', ts)", "coalesce(d, 'a')", "round(k)", "i::float / 2",
        "to_char(ts, 'YYYY-MM')", "CASE WHEN b THEN 1 END", "'c'::text", "(ts AT TIME ZONE 'America/New_York')::date", "date_trunc('day', ts, 'Europe/Zurich')"]
NUMBERS = ["m", "i", "k", "w", "x", "k * 2", "k / 7", "i::bigint + 1", "k * k", "1", "2.5"]
ANY = NUMBERS + ["d", "b", "dt", "tm", "ts", "ts AT TIME ZONE 'Asia/Tokyo'"]


def aggregate(r):
    n, o, a, z = r.choice(NUMBERS), r.choice(NUMBERS), r.choice(ANY), r.choice(ANY)
    return r.choice(["count(*)", "count(*)", f"count({a})", f"sum({n})", f"sum({n})", f"avg({n})", f"min({a})", f"max({a})", f"var_samp({n})", f"stddev_pop({n})",
                     f"corr({n}, {o})", f"regr_slope({n}, {o})", f"regr_count({n}, {o})", f"count(DISTINCT {a})", f"count(DISTINCT ({a}, {z}))", f"arg_max({a}, {z})", f"median({n})",
                     f"sum(DISTINCT {n})", f"avg(DISTINCT {n})", "bool_and(b)", "bool_or(i > 0)", f"mode() WITHIN GROUP (ORDER BY {a})", f"mode() WITHIN GROUP (ORDER BY {a} DESC)",
                     f"percentile_disc(0.3) WITHIN GROUP (ORDER BY {a} DESC)", f"percentile_cont(ARRAY[0.1, 0.9]) WITHIN GROUP (ORDER BY {n})",
                     f"approx_count_distinct({a})", f"approx_quantile({n}, 0.5)", f"approx_top_k({a}, 2)"]) + r.choice(["", "", "", " FILTER (WHERE i > 0)", " FILTER (WHERE m = 1)"])


def view(r):
    keys = r.sample(KEYS, r.choice([0, 1, 1, 2, 2, 3]))
    shown = keys[:len(keys) - (r.random() < 0.15)]
    wrap = lambda it: r.choice([it] * 6 + [f"{it} + 1", f"coalesce({it}, {it})", f"{it} IS NULL", f"{it}::text", f"{it} / count(*)"])
    items = [f"{it} AS k{n}" for n, it in enumerate(shown)] + [f"{wrap('(' + aggregate(r) + ')')} AS a{n}" for n in range(2)]
    where = r.choice(["", "", " WHERE i <> 0", " WHERE d = 'a'", " WHERE m = 99", f" WHERE ts < '{ago(days=45)}'"])
    return f"SELECT {', '.join(items)} FROM @{where}" + (" GROUP BY " + ", ".join(keys) if keys else ""), len(shown)


def query(r, keys):
    a, k = r.choice(["a0", "a1"]), f"k{r.randrange(keys)}" if keys else "a0"
    f = r.choice(["sum", "min", "max", "count", "merged", "merged", "avg", "approx_count_distinct"])
    where = r.choice(["true", f"{k} IS NULL", f"{k} IS NOT NULL", f"{a} IS NOT NULL", f"{k} = (SELECT max({k}) FROM @ z)", f"{k}::text < '2'", "false", f"{k} >= '{ago(days=50).date()}'", f"{k} = 1", f"{k} = 'a'"])
    where = r.choice([where] * 4 + [f"{k} <> 0 AND 1 / {k} > 0", f"{a} > 1", f"{k} IN (0, 1, NULL)", f"{k}::date = '{ago(days=r.randrange(70)).date()}'", f"{k} IN (SELECT n FROM s)"])
    return r.choice([f"SELECT * FROM @ v WHERE {where}", f"SELECT date_trunc('month', {k}), {f}({a}) FROM @ v WHERE {where} GROUP BY 1 HAVING {f}({a}) IS NOT NULL",
                     f"SELECT {f}(DISTINCT {a}) FROM @ v", f"SELECT {f}({a}) FROM (SELECT * FROM @ v WHERE {where}) q GROUP BY ()", f"SELECT 1, {f}({a}) FROM @ v WHERE {where} GROUP BY 1",
                     f"SELECT sum(DISTINCT {k}), bool_or({k} IS NULL), max(1) FROM @ v WHERE {where}", f"SELECT array_agg(DISTINCT {k}) FROM @ v",
                     f"SELECT {f}({a}) FROM @ v WHERE {where}", f"SELECT {k}, {f}({a}) FROM @ v WHERE {where} GROUP BY 1",
                     f"SELECT count(*), count(DISTINCT {k}) FROM @ v", f"SELECT count(DISTINCT {k}), min({k}), {f}({a}) FROM @ v", f"SELECT DISTINCT {k} FROM @ v",
                     f"SELECT {f}({a}) FILTER (WHERE {where}) FROM @ v", f"SELECT {k} IS NULL, {f}({a}) FROM @ v GROUP BY ROLLUP (1)", f"SELECT max({k}) FILTER (WHERE {where}) FROM @ v",
                     f"SELECT v.* FROM @ v JOIN @ u USING ({k})", f"SELECT s.n, v.{a} FROM s LEFT JOIN @ v ON v.{k}::text = s.n::text", f"SELECT 1 FROM @ v WHERE {where}",
                     f"SELECT n, (SELECT {f}({a}) FROM @ v WHERE {k} = n) FROM s", f"SELECT n FROM s WHERE EXISTS (SELECT 1 FROM @ v WHERE {k} = n)", f"SELECT arg_max({k}, {a}) FROM @ v",
                     f"WITH q AS (SELECT * FROM @ v) SELECT {a} FROM q UNION ALL SELECT {a} FROM q WHERE {where}", f"SELECT {a} FROM @ v ORDER BY 1 DESC LIMIT 2",
                     f"SELECT {f}(z) FROM (SELECT {k}, {f}({a}) z FROM @ v GROUP BY 1) q", f"SELECT {k}, rank() OVER (ORDER BY {a}) FROM @ v", f"SELECT max(coalesce({k}::text, 'zz')) FROM @ v WHERE {where}"])


def alter(c, r, views):
    """Changes to the catalog that no view may notice."""
    column, other, name = *r.sample([*COLUMNS, "ts"], 2), f"c{r.getrandbits(30)}"
    for statements in r.sample([
        [f"ALTER TABLE t RENAME {column} TO aside", f"ALTER TABLE t RENAME {other} TO {column}", f"ALTER TABLE t RENAME aside TO {other}"],
        [f"ALTER TABLE t ADD COLUMN IF NOT EXISTS {r.choice(['k0', 'a0', 't'])} INT"], [f"ALTER TABLE t ADD COLUMN {name} INT", f"ALTER TABLE t DROP COLUMN {name}"],
        [f"DROP MATERIALIZED VIEW v{n}" for n in range(views)] + ["ALTER TABLE t RENAME TO aside"] + [f"UNDROP MATERIALIZED VIEW v{n}" for n in range(views)] + ["ALTER TABLE aside RENAME TO t"],
        ["DROP TABLE t", "UNDROP TABLE t"], ["ALTER MATERIALIZED VIEW v0 RENAME TO aside", "ALTER MATERIALIZED VIEW aside RENAME TO v0"],
    ], 3):
        [c.sql(it) for it in statements]


@case
def _():
    r, wrong, compared = random.Random(int(sys.argv[1])), [], 0
    with Cluster(3) as c, c.pg() as pg:
        pg.execute("SET TIME ZONE 'Asia/Kathmandu'")
        c.sql("CREATE TABLE s AS SELECT n FROM generate_series(0, 3) g(n)")
        for _round in range(int(sys.argv[2])):
            key, option = r.choice([("", ""), ("", ", expiry = 'row'"), (", PRIMARY KEY (m, ts)", "")])
            option += r.choice(["", ", cluster_by = 'd'", ", cluster_by = 'm'"])
            kind = r.choice(["TIMESTAMP"] * 3 + ["DATE"])
            values = VALUES | {"x": VALUES["x"] + r.choice([[], ["NaN", "inf", "-inf"]])}
            for table in "tu":
                c.sql(f"CREATE TABLE {table} (ts {kind}, {', '.join(map(' '.join, COLUMNS.items()))}{key}) WITH (time_column = 'ts'{option})")
            views, first = [], {}
            while len(views) < 12:
                select, keys = view(r)
                status, reply = c.ask(f"CREATE MATERIALIZED VIEW v{len(views)} WITH (retention = 'forever') AS {select.replace('@', 't')}")
                if status == 200 and c.ask(f"SELECT * FROM v{len(views)}")[0] != 200:
                    c.sql(f"DROP MATERIALIZED VIEW v{len(views)} PURGE")
                elif status == 200:
                    views.append((select, ["SELECT * FROM @ v"] + [query(r, keys) for _ in range(8)]))
                elif status != 400:
                    print(select, status, reply)
            for seq in range(10):
                age = r.randrange(70)
                time = lambda: (ago(days=age + r.randrange(4)).replace(minute=0, second=0, microsecond=0) - datetime.timedelta(hours=r.randrange(9)))
                stamp = lambda: "" if not key and r.random() < 0.1 else str(time())[:10 if kind == "DATE" else None]
                body = "ts," + ",".join(values) + "\n" + "".join(",".join([stamp()] + [str(r.choice(it)) for it in values.values()]) + "\n" for _ in range(r.choice([3, 12])))
                [c.save(table, f"p{seq % 4}", seq, body) for table in "tu"]
            for days in [None, 50, 10]:
                if days:
                    alter(c, r, len(views))
                    before = c.rows("SELECT count(*) FROM t")
                    c.sql(f"ALTER TABLE t SET (retention = '{days} days')")
                    if not until(lambda: c.rows("SELECT count(*) FROM t") != before, 6):
                        print("no expiry", [line[:500] for node in c.nodes for line in c.log(node).splitlines() if "folded" in line][-1:])
                for n, (select, queries) in enumerate(views):
                    in_zone = c.ask(f"SELECT * FROM v{n}")[0] == 200 and sorted(map(str, pg.execute(f"SELECT * FROM v{n}", prepare=False)))
                    if first.setdefault(n, in_zone) != in_zone:
                        wrong.append(select)
                        print(f"in another zone: {select}: {str(in_zone)[:300]} for {str(first[n])[:300]}")
                    for sql in queries:
                        got, due = (c.ask(sql.replace("@", it)) for it in (f"v{n}", f"({select.replace('@', 'u')})"))
                        got, due = (sorted(map(str, [*it[1]["rows"], *it[1]["columns"], it[1].get("caveats")])) if it[0] == 200 else it for it in (got, due))
                        compared += isinstance(due, list)
                        if got != due and (isinstance(due, list) or got[:1] == (500,)):
                            wrong.append(sql)
                            print(f"{days} {kind}{key}{option}\n  {select}\n  {sql}\n  {str([it for it in got if it not in due] or got)[:300]}\n  {str([it for it in due if it not in got] or due)[:300]}")
            [c.sql(f"DROP TABLE {table} PURGE") for table in "tu"]
        print(compared, "answers", c.panics()[:3])
        demand(not wrong, f"{len(wrong)} answers differ")
