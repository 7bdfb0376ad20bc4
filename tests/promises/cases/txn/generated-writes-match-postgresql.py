"""Random INSERT, COPY, UPDATE, DELETE and MERGE statements do here what they do in PostgreSQL.

    tests/promises/run tests/promises/cases/txn/generated-writes-match-postgresql.py [SEED [STATEMENTS]]

Each goes to both, alone or within a transaction with savepoints, as a simple or a prepared statement. Its tag, its SQLSTATE and the
rows that it returns must agree, and so must its table afterwards. One table has no key, and has equal rows, NULLs, NaN and both zeros.
"""
# Nightly: it takes longer than a few seconds.
import random
import sys

import psycopg

from differ import postgres
from lab import Cluster, case, demand

COLUMNS = "m INT NOT NULL, ts TIMESTAMPTZ{}, n BIGINT, x DOUBLE PRECISION, d DECIMAL(8,2), s TEXT"
TABLES = {
    "plain": (COLUMNS.format(""), " WITH (time_column = 'ts', cluster_by = 's')"),
    "keyed": (COLUMNS.format(" NOT NULL") + ", PRIMARY KEY (m, ts)", " WITH (time_column = 'ts', cluster_by = 's')"),
    "single": (COLUMNS.format("") + ", PRIMARY KEY (m)", ""),
    "source": (COLUMNS.format(""), ""),
}
KEYS = {"keyed": ["m", "ts"], "single": ["m"]}
NAMES = ["m", "ts", "n", "x", "d", "s"]
VALUES = {
    "m": [str(m) for m in range(7)],
    "ts": [f"'2026-01-0{day} 00:00Z'" for day in (1, 2, 3)] * 4 + ["NULL"],
    "n": ["0", "1", "2", "-5", "NULL"],
    "x": ["0.5", "'NaN'", "'-0'", "0", "2", "NULL"],
    "d": ["1.25", "0", "3.5", "NULL"],
    "s": ["'a'", "'b'", "''", "'it''s'", "NULL"],
}
TYPES = {"m": "int", "ts": "timestamptz", "n": "bigint", "x": "float8", "d": "numeric(8,2)", "s": "text"}
COMPUTED = {"n": ["t.n + 1", "t.m", "t.d", "10 / t.n", "DEFAULT", "(SELECT count(*) FROM source)"], "x": ["-t.x", "t.n"],
            "d": ["t.d / 3", "t.n * 1.005", "t.d * 100000"], "s": ["t.s || 'x'", "t.m", "upper(t.s)"]}


class Generator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.pick = self.random.choice

    def maybe(self, chance, text):
        return text if self.random.random() < chance else ""

    def row(self, names=NAMES, is_cast=False):
        return "(" + ", ".join(self.pick(VALUES[name]) + (f"::{TYPES[name]}" if is_cast else "") for name in names) + ")"

    def rows(self, most, names=NAMES, is_cast=False):
        return ", ".join(self.row(names, is_cast) for _ in range(self.random.randint(1, most)))

    def condition(self, of="t"):
        name = self.pick(NAMES)
        simple = [f"{of}.{name} {self.pick(['=', '<>', '<', '>='])} {self.pick(VALUES[name])}", f"{of}.{name} IS NULL", f"{of}.m % 2 = 0", f"{of}.x::text = '-0'"]
        return self.pick(simple)

    def where(self):
        pair = self.random.sample(NAMES, 2)
        listed = f"(t.{pair[0]}, t.{pair[1]}) {self.maybe(0.3, 'NOT ')}IN ({self.rows(20, pair)})"
        return self.pick([self.condition(), self.condition(), f"{self.condition()} {self.pick(['AND', 'OR'])} {self.condition()}", listed, f"({listed}) IS NULL",
                          f"t.m IN (SELECT m FROM source o WHERE {self.condition('o')})", "(t.m, t.ts) IN (SELECT m, ts FROM source)",
                          "NOT EXISTS (SELECT 1 FROM source o WHERE o.m = t.m AND o.n = t.n)", "t.n > (SELECT min(n) FROM plain)"])

    def sets(self, other=None):
        names = self.random.sample(["n", "x", "d", "s"], self.random.randint(1, 2))
        return ", ".join(f"{name} = " + self.pick(VALUES[name] + COMPUTED[name] + [f"{other}.{name}"] * (6 if other else 0)) for name in names)

    def returning(self, other=None):
        items = ["*", "t.*", "t.m", "t.n + 1 AS more, upper(t.s)", "t.ts, t.d::text, (SELECT count(*) FROM plain)"]
        return self.maybe(0.4, " RETURNING " + self.pick(items + ([f"t.m, {other}.n + t.n", f"{other}.*"] if other else [])))

    def one_for_each_meter(self):
        """A source in which no row of a table has two matches, among which PostgreSQL would choose as it likes."""
        return "(SELECT m, min(ts) AS ts, max(n) AS n, 1.5::float8 AS x, sum(d) AS d, max(s) AS s FROM source GROUP BY m) o"

    def insert(self, table):
        source = self.pick([f"VALUES {self.rows(5)}"] * 3 + [f"SELECT * FROM {self.one_for_each_meter()}"])
        key = ", ".join(KEYS.get(table, []))
        update = f" ON CONFLICT ({key}) DO UPDATE SET {self.sets('excluded')}" + self.maybe(0.4, f" WHERE {self.condition(self.pick(['t', 'excluded']))}")
        return f"INSERT INTO {table} AS t {source}" + self.pick(["", " ON CONFLICT DO NOTHING"] + [update] * (3 if key else 0)) + self.returning()

    def update(self, table):
        return self.pick([
            f"UPDATE {table} t SET {self.sets()}{self.maybe(0.9, ' WHERE ' + self.where())}{self.returning()}",
            f"UPDATE {table} t SET {self.sets('o')} FROM {self.one_for_each_meter()} WHERE o.m = t.m AND {self.condition()}{self.returning('o')}",
            f"UPDATE {table} t SET {self.sets()} FROM source o WHERE o.m = t.m AND {self.condition('o')}",
            f"WITH few AS (SELECT m FROM source o WHERE {self.condition('o')}) UPDATE {table} t SET (n, s) = (7, 'w') WHERE m IN (SELECT m FROM few){self.returning()}",
            f"UPDATE {table} t SET m = {self.pick(VALUES['m'] + ['NULL'])} WHERE m = {self.pick(VALUES['m'])}{self.returning()}",
        ])

    def delete(self, table):
        return self.pick([
            f"DELETE FROM {table} t WHERE {self.where()}{self.returning()}",
            f"DELETE FROM {table} t WHERE m = {self.pick(VALUES['m'])}",
            f"DELETE FROM {table} t USING source o WHERE o.m = t.m AND {self.condition('o')}{self.maybe(0.3, ' RETURNING t.*')}",
        ])

    def merge(self, table):
        source = self.pick(["source o", self.one_for_each_meter(), f"(VALUES {self.rows(3, is_cast=True)}) o (m, ts, n, x, d, s)"])
        matched = [f"WHEN MATCHED{condition} THEN " + self.pick([f"UPDATE SET {self.sets('o')}"] * 2 + ["DELETE", "DO NOTHING"])
                   for condition in [f" AND {self.condition(self.pick('to'))}", ""] if self.random.random() < 0.6]
        unmatched = [f"WHEN NOT MATCHED{condition} THEN " + self.pick(["INSERT VALUES (m, ts, n, x, d, s)", "INSERT (ts, m) VALUES (o.ts, o.m)", "DO NOTHING"])
                     for condition in [f" AND {self.condition('o')}", ""] if self.random.random() < 0.6]
        on = " AND ".join(f"o.{name} = t.{name}" for name in KEYS.get(table, self.pick([["m"], ["m", "ts"]])))
        return f"MERGE INTO {table} t USING {source} ON {on} " + " ".join(matched + unmatched or ["WHEN MATCHED THEN DELETE"])

    def copy(self, table):
        return f"COPY {table} (m, ts) FROM STDIN;" + "".join(f"{self.pick(VALUES['m'])}\t2026-01-0{self.random.randint(1, 5)}\n" for _ in range(2))

    def statement(self):
        table = self.pick(["plain", "keyed", "single"] * 3 + ["source"])
        kinds = [self.insert] * 6 + [self.update] * 4 + [self.delete] * 2 + [self.merge] * 3 + [self.copy]
        return table, f"TRUNCATE {table}" if self.random.random() < 0.01 else self.pick(kinds)(table)


def outcome(connection, sql, is_prepared=False):
    """The SQLSTATE, or else the tag, the names of the columns and the rows."""
    try:
        with connection.cursor() as cursor:
            if sql.startswith("COPY"):
                with cursor.copy(sql.split(";")[0]) as copy:
                    copy.write(sql.split(";")[1])
                return cursor.rowcount
            cursor.execute(sql, prepare=is_prepared)
            columns = [column.name for column in cursor.description or []]
            return cursor.statusmessage, columns, sorted(map(repr, cursor.fetchall())) if columns else []
    except psycopg.Error as error:
        connection.last_error = error
        return error.sqlstate


def body():
    seed, count = (int(sys.argv[at]) if len(sys.argv) > at else default for at, default in ((1, 1), (2, 400)))
    generator = Generator(seed)
    with postgres() as theirs, Cluster(6) as cluster, cluster.pg() as ours:
        theirs.prepare_threshold = ours.prepare_threshold = 1000

        def both(sql, is_prepared=False):
            right, given = outcome(theirs, sql, is_prepared), outcome(ours, sql, is_prepared)
            # A statement with two faults fails with whichever is met first.
            if right != given and not all(isinstance(it, str) and it[:2] in ("21", "22", "23") for it in (right, given)):
                print(f"PostgreSQL: {right}\nhere:       {given} {getattr(ours, 'last_error', '') if isinstance(given, str) else ''}")
                demand(False, f"seed {seed}: {sql}, after {last}")
            return not isinstance(right, str)

        last = None
        for table, (columns, options) in TABLES.items():
            theirs.execute(f"CREATE TABLE {table} ({columns})")
            ours.execute(f"CREATE TABLE {table} ({columns}){options}")
        both(f"INSERT INTO source VALUES {generator.rows(9)}")
        is_open, succeeded = False, 0
        for _ in range(count):
            if generator.random.random() < 0.15:
                both(generator.pick(["COMMIT"] * 3 + ["ROLLBACK"]) if is_open else "BEGIN" + generator.maybe(0.3, " ISOLATION LEVEL REPEATABLE READ"))
                is_open = not is_open
            table, sql = generator.statement()
            if is_open:
                both("SAVEPOINT before")
            has_succeeded = both(sql, is_prepared=generator.random.random() < 0.3)
            succeeded, last = succeeded + has_succeeded, sql
            if is_open:
                both("RELEASE before" if has_succeeded else "ROLLBACK TO before")
            both(f"SELECT * FROM {table}")
        assert succeeded > count / 2, f"only {succeeded} statements were valid"


case(body)
