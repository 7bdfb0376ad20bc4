"""P17, P18, P20: generated ASOF joins, range joins and joins after windows give DuckDB's rows.

They do so with sides that travel and sides that stay on the workers, over HTTP and PostgreSQL's protocol, through corrections,
moved meters, views, caches, looks back and a lost worker. `SEED` picks the rows and the statements, and `COUNT` is how many.
"""
import datetime as dt
import os
import random
import re

import duckdb
from _in_force import SEED, START, ask, same

from lab import Broken, Cluster, case

COUNT, METERS = int(os.environ.get("COUNT", 24)), 60
TABLES = {
    "readings": "meter BIGINT, ts TIMESTAMPTZ, wh INT, PRIMARY KEY (meter, ts)",
    "few": "meter BIGINT, valid_from TIMESTAMPTZ, valid_to TIMESTAMPTZ, kind INT, price DECIMAL(8,3)",
    "prices": "kind INT, valid_from TIMESTAMPTZ, price DECIMAL(8,3)",
}
TABLES["many"] = TABLES["nothing"] = TABLES["few"]
chance = random.Random(SEED)
of = chance.choice


def hour(n):
    return None if n is None else START + dt.timedelta(hours=n)


def or_null(value):
    return None if chance.random() < 0.08 else value


def periods():
    """Some meters have none, and some enough to be searched. No two of a meter begin together, since either would be the nearest."""
    return [(or_null(meter) if n == 0 else meter, hour(or_null(start)), hour(or_null(start + chance.randrange(-1, 12))), or_null(chance.randrange(4)), chance.randrange(900) / 8)
            for meter in range(METERS + 3) for n, start in enumerate(chance.sample(range(-4, 30), of([0, 1, 2, 3, 3, 20])))]


def compared(left, right, operators=("<", "<=", ">", ">=")):
    """A comparison, written from either side."""
    operator = of(operators)
    return of([f"{left} {operator} {right}", f"{right} {operator.translate(str.maketrans('<>', '><'))} {left}"])


def statement():
    window = "OVER (PARTITION BY meter ORDER BY ts)"
    left = of(["readings", "readings", "recent", f"(SELECT meter, ts, wh - lag(wh) {window} AS wh FROM readings)",
               f"(SELECT meter, lead(ts) {window} AS ts, sum(wh) {window} AS wh FROM readings)", f"(SELECT meter, ts, row_number() {window} AS wh FROM readings)"])
    side, key = of(["few", "many", "many", "nothing", "few"]), of(["r.meter = p.meter", "p.meter = r.meter"])
    begun = compared("r.ts", "p.valid_from", (">", ">="))
    in_force = of([begun, compared("r.ts", "p.valid_to"), "r.ts BETWEEN p.valid_from AND p.valid_to", "r.ts <> p.valid_from", "true", "r.wh < p.price",
                   f"{begun} AND (p.valid_to IS NULL OR {compared('r.ts', 'p.valid_to', ('<', '<='))})", f"{begun} AND r.ts < coalesce(p.valid_to, '2100-01-01')",
                   "p.valid_from < r.ts + interval '3 hours' AND p.valid_to > r.ts"])
    ended = f"(SELECT meter, valid_from, lead(valid_from) OVER (PARTITION BY meter ORDER BY valid_from) AS valid_to, kind, price FROM {side} WHERE valid_from IS NOT NULL)"
    source = of([
        f"{left} r ASOF JOIN {side} p MATCH_CONDITION ({compared('r.ts', 'p.valid_from')}) ON {key}",
        f"{left} r ASOF JOIN {side} p MATCH_CONDITION ({compared('r.ts', 'p.valid_from')}) ON {key}",
        f"{of(['few', 'nothing'])} p ASOF JOIN {of(['readings', 'recent'])} r MATCH_CONDITION ({compared('r.ts', 'p.valid_from')}) ON {key}",
        f"{left} r {of(['', 'LEFT'])} JOIN {side} p ON {key} AND {in_force}",
        f"{left} r {of(['', 'LEFT'])} JOIN {of([side, ended])} p ON {key} AND {in_force}",
        f"{side} p {of(['', 'RIGHT'])} JOIN {left} r ON {in_force} AND {key}",
    ])
    price = "p.price"
    if chance.random() < 0.35:
        price = "s.price"
        source += of([f" ASOF JOIN prices s MATCH_CONDITION ({compared('r.ts', 's.valid_from')}) ON s.kind = p.kind",
                      f" {of(['', 'LEFT'])} JOIN prices s ON s.kind = p.kind AND s.valid_from BETWEEN r.ts AND r.ts + interval '2 hours'"])
    source += of(["", "", " WHERE p.kind IS NOT NULL", " WHERE r.meter < 9", f" WHERE r.ts >= '{hour(9)}'", " WHERE r.wh > 20 OR p.kind = 1",
                  f" WHERE {of(['', 'NOT'])} EXISTS (SELECT 1 FROM few f WHERE f.meter = r.meter AND f.valid_from BETWEEN r.ts AND r.ts + interval '4 hours')"])
    return of([
        f"SELECT p.kind, count(*), sum(r.wh * {price}), max(r.wh) FROM {source} GROUP BY 1",
        f"SELECT r.meter, p.kind, count(*), min({price}) FROM {source} GROUP BY 1, 2",
        f"SELECT count(*), count(DISTINCT r.meter), count(DISTINCT {price}) FROM {source}",
        f"SELECT p.kind, r.meter % 3, count(*) FROM {source} GROUP BY ROLLUP (p.kind, r.meter % 3)",
        f"SELECT r.meter, r.ts, r.wh, {price} FROM {source}",
        f"SELECT r.ts, {price}, r.meter FROM {source} ORDER BY 1 NULLS LAST, 2 NULLS LAST, 3 NULLS LAST LIMIT 7",
        f"SELECT r.meter, count(*) FROM {source} GROUP BY 1 ORDER BY 2 DESC, 1 NULLS LAST LIMIT 3",
        f"SELECT n, count(*) FROM (SELECT count(*) OVER (PARTITION BY r.meter, p.kind) AS n FROM {source}) w GROUP BY 1",
    ])


class Twins:
    """A cluster and a DuckDB with the same rows."""

    def __init__(self, c):
        self.c, self.duck, self.seq = c, duckdb.connect(), 0
        self.duck.execute("SET TimeZone = 'UTC'")
        for name, columns in TABLES.items():
            c.sql(f"CREATE TABLE {name} ({columns})" + " WITH (time_column = 'ts')" * (name == "readings"))
            self.duck.execute(f"CREATE TABLE {name} ({columns})")

    def execute(self, sql):
        self.c.sql(sql)
        self.duck.execute(sql)

    def save(self, table, producer, rows):
        self.seq += 1
        names = [column.split()[0] for column in TABLES[table].split(", PRIMARY")[0].split(", ")]
        self.c.save(table, producer, self.seq, "".join(",".join("" if it is None else str(it) for it in row) + "\n" for row in [names, *rows]))
        values = ", ".join("(" + ", ".join("NULL" if it is None else f"'{it}'" for it in row) + ")" for row in rows)
        self.duck.execute(f"INSERT {'OR REPLACE' * (table == 'readings')} INTO {table} VALUES {values}")

    def due(self, sql):
        return self.duck.execute(re.sub(r"ASOF JOIN (\w+ \w+) MATCH_CONDITION (\(.*?\)) ON", r"ASOF LEFT JOIN \1 ON \2 AND", sql)).fetchall()


def check(when, sql, rows, due):
    try:
        same(*([(), *it] for it in (rows(), due)))
    except Broken as wrong:
        raise Broken(f"{when}: {wrong}: {sql}") from wrong


@case
def _():
    statements = [statement() for _ in range(COUNT)]
    with Cluster(6, memory_bytes=256 << 20) as c:
        db = Twins(c)
        for collector in range(6):
            db.save("readings", f"c{collector}", [(meter, hour(n), or_null(chance.randrange(99))) for meter in range(collector, METERS, 6) for n in range(24) if chance.random() < 0.9])
        for table in "few", "many":
            rows = periods()
            for office in range(3):
                db.save(table, f"o{office}", rows[office::3])
        db.save("prices", "o", [(kind, hour(n), chance.randrange(900) / 8) for kind in range(3) for n in range(2, 28) if chance.random() < 0.7])
        db.execute("INSERT INTO many SELECT 1000 + n, TIMESTAMPTZ '2026-01-01', NULL, 0, 1 FROM generate_series(1, 300000) AS g (n)")
        db.execute(f"CREATE VIEW recent AS SELECT * FROM readings WHERE ts >= '{hour(3)}'")

        earlier = {}
        for sql in statements:
            answer = {}
            check("at first", sql, lambda: answer.update(ask(c, sql)) or answer["rows"], due := db.due(sql))
            earlier[sql] = answer["snapshot"], due

        db.save("readings", "desk", [(meter, hour(n), chance.randrange(99)) for meter in range(0, METERS + 2, 4) for n in (5, 24)])
        for n in range(25, 28):
            db.save("readings", "c1", [(meter, hour(n), n) for meter in range(0, METERS, 2)])
        with c.pg() as connection:
            for sql in statements:
                check("after corrections", sql, lambda: connection.execute(sql).fetchall(), db.due(sql))

        db.save("few", "desk", [(7, hour(31), None, 1, 2), (8, hour(-9), None, 2, 3)])
        db.save("many", "desk", [(7, hour(31), None, 1, 2), (8, hour(-9), None, 2, 3)])
        c.kill("n4")
        for sql in statements:
            check("without a worker", sql, lambda: ask(c, sql, node="n1")["rows"], db.due(sql))
        for sql, (snapshot, due) in list(earlier.items())[::3]:
            check("as of earlier", sql, lambda: ask(c, sql, as_of=snapshot)["rows"], due)

        db.execute("DELETE FROM readings WHERE meter % 5 = 1")
        for sql in statements[::2]:
            check("after a DELETE", sql, lambda: ask(c, sql, node="n1")["rows"], db.due(sql))
