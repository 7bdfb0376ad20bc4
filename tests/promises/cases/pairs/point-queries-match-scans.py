"""P17, P26, P37, P39: a query that names a meter gives what one gives that hides the name in an expression, also in transactions and in partial answers."""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import random

import psycopg
from _pairs import SEED, answer_to

from lab import Cluster, case, demand

METERS = 2000
TABLES = [("BIGINT", "TIMESTAMP", ", PRIMARY KEY (meter, ts)"), ("INT", "DATE", ", PRIMARY KEY (meter, ts)"), ("TEXT", "TIMESTAMP", ", PRIMARY KEY (meter, ts)"),
          ("BIGINT", "TIMESTAMP", ", PRIMARY KEY (meter)"), ("INT", "TIMESTAMP", ", PRIMARY KEY (meter, phase, ts)"), ("TEXT", "DATE", ""), ("BIGINT", "TIMESTAMP", "")]
SHAPES = ["* {} ORDER BY 1, 2, 3, 4, 5", "ts, wh {} ORDER BY ts DESC, wh LIMIT 2", "wh, ts {} ORDER BY wh NULLS FIRST, ts LIMIT 2 OFFSET 1", "DISTINCT kind {} ORDER BY 1", "count(*) {}", "1 {} LIMIT 1",
          "sum(wh), var_samp(wh), max(kind), count(DISTINCT wh), median(wh), arg_max(wh, ts), mode(kind) {}", "date_trunc('week', ts), avg(wh) {} GROUP BY 1 ORDER BY 1",
          "kind, sum(wh) {} GROUP BY 1 HAVING sum(wh) > 900 ORDER BY 1", "ts, sum(wh) {} GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 2", "sum(1000 / wh) {} AND wh <> 0",
          "kind, phase, count(*) {} GROUP BY ROLLUP (1, 2) ORDER BY 1, 2, 3", "DISTINCT ON (phase) phase, wh {} ORDER BY phase, ts DESC, wh", "count(added), count(*) FILTER (WHERE wh > 500) {}"]
OTHERS = ["true", "true", "phase = 1", "phase = 1", "phase IN (0, NULL)", "kind = 'a'", "kind IN ('', 'b')", "kind IS NULL", "added = 1", "wh = 0", "ts = '2026-01-05'", "ts > '2026-01-04 12:00'::TIMESTAMP",
          "ts IN ('2026-01-02', '2026-01-06')", "date_trunc('week', ts) < '2026-01-05'", "ts < '2026-01-02' AND ts > '2026-01-03'", "phase = 0 AND phase = 1", "ts::DATE <= '2026-01-03'"]


class Table:
    def __init__(self, c, nth):
        self.c, self.name, self.chance, self.seq = c, f"t{nth}", random.Random(f"{SEED}/{nth}"), 0
        self.type, time, key = TABLES[nth]
        c.sql(f"CREATE TABLE {self.name} (meter {self.type}, phase INT, ts {time}, kind TEXT, wh INT{key}) WITH (time_column = 'ts', cluster_by = 'kind')")
        for day in range(1, 9):
            for first in range(0, METERS, 500):
                self.save(f"p{first}", range(first, first + 500), day, ["a", "b", '""', ""][first // 500])
        c.sql(f"ALTER TABLE {self.name} ADD COLUMN added INT")

    def save(self, producer, meters, day, kind):
        self.seq += 1
        rows = (f"{meter - 100},{phase},2026-01-{day:02},{kind},{self.chance.choice(['', 0, *[self.chance.randrange(1000)] * 8])}\n" for meter in meters for phase in range(2) if self.chance.random() < 0.9)
        self.c.save(self.name, producer, self.seq, "meter,phase,ts,kind,wh\n" + "".join(rows))

    def twins(self, meters=None):
        meters = ", ".join(f"'{meter - 100}'" for meter in meters or self.chance.sample(range(METERS + 50), self.chance.choice([1, 1, 2])))
        shape, other = self.chance.choice(SHAPES), self.chance.choice(OTHERS)
        return ["SELECT " + shape.format(f"FROM {self.name} WHERE {meter} IN ({meters}) AND {other}") for meter in ("meter", "concat(meter)")]

    def walk(self):
        for step in range(450):
            if step % 25 == 0:
                self.save("desk", self.chance.sample(range(METERS), 300), self.chance.randint(1, 9), self.chance.choice("ab"))
                self.c.sql(self.chance.choice(["DELETE FROM {}", "UPDATE {} SET added = 1"]).format(self.name) + f" WHERE wh % 100 = {step // 25}")
            point, scan = self.twins()
            got, due = (answer_to(self.c, sql)["rows"] for sql in (point, scan))
            demand(got == due, f"{point} gave {got} for {due}")

    def transact(self, connection):
        for meter in self.chance.sample(range(METERS), 8):
            connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            connection.execute(f"INSERT INTO {self.name} VALUES ('{meter + METERS}', 1, '2026-01-05', 'a', 999)")
            got, due = (connection.execute(sql).fetchall() for sql in self.twins([meter + METERS + 100]))
            demand(got == due, f"a transaction saw {got} of its own rows in {self.name}, for {due}")
            connection.execute("ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE")
            connection.execute(f"SELECT count(*), sum(wh) FROM {self.name} WHERE meter = '{meter - 100}' AND phase = 1")
            self.c.save(self.name, "rival", meter, f"meter,phase,ts,wh\n{meter - 100},1,2026-02-01,5000\n")
            try:
                connection.execute("INSERT INTO notes VALUES (1); COMMIT")
                demand(False, f"a SERIALIZABLE transaction committed though its meter in {self.name} had changed")
            except psycopg.errors.SerializationFailure:
                connection.execute("ROLLBACK")

    def ask_in_part(self):
        for _ in range(6):
            point, scan = self.twins()
            got, due = (answer_to(self.c, sql, on_unreachable="partial", cache=False) for sql in (point, scan))
            yield point, got, due


@case
def _():
    with Cluster(9, epoch_batches=8) as c, concurrent.futures.ThreadPoolExecutor(len(TABLES)) as pool, c.pg() as connection:
        c.sql("CREATE TABLE notes (n INT)")
        tables = list(pool.map(lambda nth: Table(c, nth), range(len(TABLES))))
        list(pool.map(Table.walk, tables))
        for table in tables:
            table.transact(connection)
        voters = {node["id"] for node in c.state()["nodes"] if node["voter"]}
        away = next(it["replicas"] for it in c.state()["partitions"] if "n0" not in it["replicas"] and len(voters & set(it["replicas"])) < 3)
        c.kill(*away)
        answers = [answer for answers in pool.map(lambda table: list(table.ask_in_part()), tables) for answer in answers]
        c.start(*away)
        for sql, got, in_part in answers:
            due = answer_to(c, sql) if got["complete"] else in_part
            demand(got["rows"] == due["rows"], f"with a partition away, {sql} gave {got} for {due['rows']}")
