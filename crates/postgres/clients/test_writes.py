"""INSERT, COPY, transactions of rows and ALTER TABLE, through psql, psycopg, psycopg2, asyncpg and pandas."""

import asyncio, csv, functools, io, itertools, json, subprocess, tempfile, unittest, urllib.error
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

import asyncpg, pandas, psycopg, psycopg2, psycopg2.extras, sqlalchemy
from psycopg import errors

from cluster import Cluster

COLUMNS = "n BIGINT NOT NULL, i INT, name TEXT, kwh DECIMAL(12,3), v DOUBLE PRECISION, ts TIMESTAMP, day DATE, ok BOOLEAN"
TYPES = ["int8", "int4", "text", "numeric", "float8", "timestamptz", "date", "bool"]
ROWS = [
    (1, -7, "tab\t, \"quote\" 'é' \\N\r\n\\.", Decimal("-0.001"), 0.1, datetime(2026, 1, 1, 0, 0, 0, 250, timezone.utc), date(1999, 12, 31), True),
    (2, None, "", Decimal("123456789.125"), float("-inf"), datetime(1970, 1, 1, tzinfo=timezone.utc), date(2026, 2, 28), False),
    (3, None, None, None, None, None, None, None),
]
NUMBERS = itertools.count()
cluster = functools.cache(Cluster)


def connect(node=0, **options):
    return psycopg.connect(f"postgresql://writer@{cluster().nodes[node]['pg']}/tallyfold", **options)


class Writing(unittest.TestCase):
    """Each test has an empty table `self.t`. `self.other` watches it through another gateway."""

    def setUp(self):
        self.db = self.enterContext(connect(autocommit=True))
        self.other = self.enterContext(connect(1, autocommit=True))
        self.t = f"t{next(NUMBERS)}"
        self.db.execute(f"CREATE TABLE {self.t} ({COLUMNS}) WITH (time_column = 'ts')")

    def rows(self, table=None, db=None):
        return (db or self.other).execute(f"SELECT * FROM {table or self.t} ORDER BY 1 LIMIT 1000").fetchall()

    def one(self, sql, db=None):
        return (db or self.other).execute(sql).fetchone()

    def count(self, table=None, db=None):
        return self.one(f"SELECT count(*) FROM {table or self.t}", db)[0]

    def batches(self, table=None):
        lines = cluster().call("GET", f"/v1/tables/{table or self.t}/batches", "", {})[1].splitlines()
        return [json.loads(line) for line in lines]

    def fill(self):
        self.db.cursor().executemany(f"INSERT INTO {self.t} VALUES ({', '.join(['%s'] * 8)})", ROWS)


class Insert(Writing):
    def test_values_come_back_as_they_were_sent(self):
        self.fill()
        self.assertEqual(self.rows(), ROWS)
        self.assertEqual(len(self.batches()), 1)

    def test_psycopg2_writes_its_values_into_the_text(self):
        with psycopg2.connect(cluster().url) as db:
            psycopg2.extras.execute_values(db.cursor(), f"INSERT INTO {self.t} VALUES %s", ROWS)
        db.close()
        self.assertEqual(self.rows(), ROWS)

    def test_asyncpg_is_told_the_types_of_the_columns(self):
        async def write():
            db = await asyncpg.connect(cluster().url)
            await db.executemany(f"INSERT INTO {self.t} VALUES ($1, $2, $3, $4, $5, $6, $7, $8)", ROWS[:2])
            await db.copy_records_to_table(self.t, records=ROWS[2:])
            await db.close()
        asyncio.run(write())
        self.assertEqual(self.rows(), ROWS)

    def test_each_value_takes_the_type_of_its_column(self):
        # The second form is no constant, and so is planned.
        for n in "1", "1 + 1":
            done = self.db.execute(f"""INSERT INTO {self.t} (name, n, kwh, ts, day, v, i) VALUES
                ('a', {n}, 0.0005, '2026-01-01 02:00+02', '2026-01-01 12:00'::timestamp, -1e300, DEFAULT),
                (NULL, {n}, '7', '2026-01-01'::date, '2026-01-01', 3, -2)""")
            self.assertEqual(done.statusmessage, "INSERT 0 2")
        midnight, day = datetime(2026, 1, 1, tzinfo=timezone.utc), date(2026, 1, 1)
        wanted = {(None, "a", Decimal("0.001"), -1e300, midnight, day, None), (-2, None, 7, 3, midnight, day, None)}
        for n in 1, 2:
            self.assertEqual({row[1:] for row in self.rows() if row[0] == n}, wanted)
        self.db.execute(f"INSERT INTO {self.t} VALUES (2.5, 2.5::float8, 12)")
        self.assertEqual(self.rows()[-1][:4], (3, 2, "12", None))

    def test_a_bad_statement_names_the_place_and_adds_nothing(self):
        for rest, error, words in [
            ("(n, i) VALUES (1, 1), (2, 'x')", errors.InvalidTextRepresentation, 'row 2: column "i"'),
            ("(n, i) VALUES (1, 3000000000)", errors.NumericValueOutOfRange, 'row 1: column "i"'),
            ("(n) VALUES (1), (NULL)", errors.NotNullViolation, 'row 2: column "n"'),
            ("(i) VALUES (1)", errors.NotNullViolation, '"n"'),
            ("(n, ok) SELECT 1, 1", errors.DatatypeMismatch, '"ok"'),
            ("(n, nmae) VALUES (1, 'x')", errors.UndefinedColumn, 'did you mean "name"'),
            ("(n, n) VALUES (1, 1)", errors.SyntaxError, "twice"),
            ("(n, i) VALUES (1)", errors.SyntaxError, "more columns"),
            ("(n) SELECT 1 / (5000 - n) FROM generate_series(1, 9000) n", errors.DivisionByZero, "zero"),
            ("(n) VALUES (1) ON CONFLICT (n) DO NOTHING", errors.InvalidColumnReference, "PRIMARY KEY"),
            ("(n) VALUES (1) RETURNING n / 0", errors.DivisionByZero, "zero"),
        ]:
            with self.subTest(rest), self.assertRaisesRegex(error, words):
                self.db.execute(f"INSERT INTO {self.t} {rest}")
        self.assertEqual(self.count(), 0)

    def test_a_query_fills_a_table_over_either_protocol(self):
        done = self.db.execute(f"INSERT INTO {self.t} (n, kwh) SELECT n, n / 1000.0 FROM generate_series(1, 200000) n")
        self.assertEqual(done.rowcount, 200000)
        answer = json.loads(cluster().ask(f"INSERT INTO {self.t} (n, kwh) SELECT n % 2, sum(kwh) FROM {self.t} GROUP BY 1")[1])
        self.assertEqual((answer["rows_affected"], answer["snapshot"]), (2, max(it["snapshot"] for it in self.batches())))
        self.assertEqual(self.one(f"SELECT count(*), sum(kwh) FROM {self.t}"), (200002, 2 * Decimal("20000100")))

    def test_pandas_creates_replaces_and_appends(self):
        frame = pandas.DataFrame({"n": range(500), "v": [0.5, None] * 250, "name": ["é", None] * 250,
                                  "ts": pandas.date_range("2026-01-01", periods=500, freq="s"), "ok": True})

        def copy(table, db, columns, rows):
            with db.connection.cursor() as cursor, cursor.copy(f"COPY {table.name} FROM STDIN") as stream:
                for row in rows:
                    stream.write_row(row)

        for driver, method in [("psycopg", None), ("psycopg", "multi"), ("psycopg", copy), ("psycopg2", None)]:
            engine = sqlalchemy.create_engine(cluster().url.replace("postgresql", f"postgresql+{driver}"))
            frame[:9].to_sql("frame", engine, if_exists="replace", index=False, method=method)
            frame[9:].to_sql("frame", engine, if_exists="append", index=False, method=method)
            back = pandas.read_sql("SELECT * FROM frame ORDER BY n LIMIT 999", engine)
            pandas.testing.assert_frame_equal(back, frame, check_dtype=False)
            engine.dispose()


class Copy(Writing):
    def test_rows_go_in_and_out_in_every_format(self):
        for options in "", "(FORMAT binary)":
            self.setUp()
            with self.db.cursor().copy(f"COPY {self.t} FROM STDIN {options}") as stream:
                stream.set_types(TYPES)
                for row in ROWS:
                    stream.write_row(row)
            self.assertEqual(self.rows(), ROWS)
            with self.db.cursor().copy(f"COPY (SELECT * FROM {self.t} ORDER BY n LIMIT 9) TO STDOUT {options}") as stream:
                stream.set_types(TYPES)
                self.assertEqual(list(stream.rows()), ROWS)
            with self.db.cursor().copy(f"COPY (SELECT 1 WHERE false) TO STDOUT {options}") as stream:
                self.assertEqual(list(stream.rows()), [])

    def test_psql_reads_the_files_that_it_writes(self):
        self.fill()
        for options in "", "csv header", "binary", "(FORMAT csv, DELIMITER ';', NULL 'nil', QUOTE '''', ESCAPE '\\')":
            with self.subTest(options), tempfile.NamedTemporaryFile() as file:
                commands = [f"DROP TABLE IF EXISTS copied; CREATE TABLE copied ({COLUMNS})",
                            rf"\copy (SELECT * FROM {self.t} LIMIT 9) TO '{file.name}' {options}",
                            rf"\copy copied FROM '{file.name}' {options}"]
                arguments = [part for command in commands for part in ("-c", command)]
                done = subprocess.run(["psql", "-X", cluster().url, *arguments], capture_output=True, text=True)
                self.assertEqual(done.stdout.splitlines()[-2:], ["COPY 3", "COPY 3"], done.stderr)
                self.assertEqual(self.rows("copied"), ROWS)

    def test_python_reads_the_csv(self):
        self.fill()
        with self.db.cursor().copy(f"COPY (SELECT n, name FROM {self.t} ORDER BY n LIMIT 9) TO STDOUT CSV HEADER") as stream:
            text = b"".join(stream).decode()
        self.assertEqual(list(csv.reader(io.StringIO(text))), [["n", "name"], ["1", ROWS[0][2]], ["2", ""], ["3", ""]])

    def test_a_long_copy_counts_in_one_snapshot_or_not_at_all(self):
        lines = "".join(f"{n}\t{'x' * 200}\n" for n in range(100_000))
        with self.assertRaisesRegex(errors.InvalidTextRepresentation, 'row 100001: column "n"'):
            with self.db.cursor().copy(f"COPY {self.t} (n, name) FROM STDIN") as stream:
                stream.write(lines + "many\tx\n" + lines)
        with self.assertRaises(ZeroDivisionError), self.db.cursor().copy(f"COPY {self.t} (n, name) FROM STDIN") as stream:
            stream.write(lines)
            1 / 0
        self.assertEqual(self.count(db=self.db), 0)
        # This driver puts all that it has read in one message.
        with psycopg2.connect(cluster().url) as db:
            db.cursor().copy_from(io.StringIO(lines), self.t, columns=["n", "name"], size=len(lines))
        db.close()
        self.assertEqual(self.one(f"SELECT count(*), sum(n) FROM {self.t}"), (100_000, 4_999_950_000))
        self.assertGreater(len(self.batches()), 1)
        self.assertEqual(len({batch["snapshot"] for batch in self.batches()}), 1)


class Transactions(Writing):
    def test_rows_and_tables_appear_in_one_snapshot(self):
        with self.db.transaction():
            self.db.execute(f"INSERT INTO {self.t} (n) VALUES (1)")
            self.db.execute(f"CREATE TABLE {self.t}_new (n INT)")
            self.db.execute(f"INSERT INTO {self.t}_new SELECT generate_series FROM generate_series(1, 400000)")
            self.db.execute(f"ALTER TABLE {self.t}_new ADD name TEXT")
            self.db.execute(f"INSERT INTO {self.t}_new VALUES (0, 'late')")
            self.assertEqual(self.count(), 0)
            self.assertRaises(errors.UndefinedTable, self.count, f"{self.t}_new")
        self.assertEqual(self.one(f"SELECT count(*), max(name) FROM {self.t}_new"), (400001, "late"))
        [snapshot] = {batch["snapshot"] for batch in self.batches() + self.batches(f"{self.t}_new")}
        self.other.execute(f"SET as_of = {snapshot - 1}")
        self.assertEqual(self.count(), 0)
        self.assertRaises(errors.UndefinedTable, self.count, f"{self.t}_new")

    def test_it_reads_its_own_rows_and_columns(self):
        self.db.execute(f"CREATE MATERIALIZED VIEW {self.t}_v AS SELECT count(*), sum(n) FROM {self.t}")
        self.db.execute(f"INSERT INTO {self.t} (n, name) VALUES (4, 'old'), (5, 'old')")
        mine = functools.partial(self.one, db=self.db)
        with self.db.transaction(force_rollback=True):
            self.fill()
            self.assertEqual(self.db.execute(f"SELECT * FROM {self.t} ORDER BY n").fetchall()[:3], ROWS)
            self.assertEqual((self.rows(f"{self.t}_v", self.db), self.count()), ([(5, 15)], 2))
            self.assertEqual(mine(f"""SELECT count(DISTINCT name), percentile_disc(0.5) WITHIN GROUP (ORDER BY n),
                avg(n), approx_count_distinct(n) FROM {self.t}"""), (3, 3, 3, 5))
            self.db.execute(f"ALTER TABLE {self.t} ADD extra INT, RENAME name TO label")
            self.db.execute(f"INSERT INTO {self.t} (n, extra) SELECT a.n, g FROM {self.t} a, generate_series(1, 10000) g")
            self.assertEqual(mine(f"SELECT count(*), count(extra), max(label) FROM {self.t} WHERE n > 3"), (20002, 20000, "old"))
            self.db.execute(f"CREATE TABLE {self.t}_new (n INT); INSERT INTO {self.t}_new VALUES (1), (4)")
            self.assertEqual(mine(f"SELECT count(*) FROM {self.t} JOIN {self.t}_new USING (n)"), (20002,))
            self.db.execute(f"INSERT INTO {self.t} (n, label) SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n")
            self.assertEqual(self.count(db=self.db), 70005)
            self.assertRaisesRegex(errors.FeatureNotSupported, "commit first", self.db.execute, f"UPDATE {self.t} SET n = 0 WHERE n = 7")

    def test_a_rollback_takes_back_rows_that_were_staged(self):
        with self.db.transaction():
            self.db.execute(f"INSERT INTO {self.t} (n) VALUES (1)")
            with self.db.transaction(force_rollback=True):
                self.db.execute(f"INSERT INTO {self.t} (n) SELECT n FROM generate_series(1, 200000) n")
            with self.assertRaises(errors.NotNullViolation), self.db.transaction():
                self.db.execute(f"INSERT INTO {self.t} (n) VALUES (5), (NULL)")
            self.db.execute(f"INSERT INTO {self.t} (n) VALUES (2)")
        with self.db.transaction(force_rollback=True):
            self.db.execute(f"INSERT INTO {self.t} (n) VALUES (3)")
        self.assertEqual([row[0] for row in self.rows()], [1, 2])

    def test_a_drop_under_a_transaction_fails_all_of_it_and_an_alter_does_not(self):
        self.db.execute(f"BEGIN; INSERT INTO {self.t} (n) VALUES (1)")
        self.other.execute(f"ALTER TABLE {self.t} ADD extra INT")
        self.db.execute(f"INSERT INTO {self.t} (n, extra) VALUES (2, 2); COMMIT")
        self.assertEqual([(row[0], row[-1]) for row in self.rows()], [(1, None), (2, 2)])
        self.db.execute(f"BEGIN; CREATE TABLE {self.t}_new (n INT); INSERT INTO {self.t} (n) VALUES (3)")
        self.other.execute(f"DROP TABLE {self.t}")
        self.assertRaises(errors.SerializationFailure, self.db.execute, "COMMIT")
        self.assertRaises(errors.UndefinedTable, self.count, f"{self.t}_new")

    def test_repeatable_read_keeps_its_snapshot(self):
        self.db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        self.other.execute(f"INSERT INTO {self.t} (n) VALUES (1)")
        self.assertEqual(self.count(db=self.db), 1)
        self.other.execute(f"INSERT INTO {self.t} (n) VALUES (2)")
        self.assertEqual((self.count(), self.count(db=self.db), len(self.rows(db=self.db))), (2, 1, 1))
        self.db.execute("COMMIT AND CHAIN")
        self.assertEqual((self.one("SHOW transaction_isolation", self.db), self.count(db=self.db)), (("repeatable read",), 2))
        self.assertRaises(errors.ActiveSqlTransaction, self.db.execute, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED")

    def test_removals_are_steps_like_any_other(self):
        self.fill()
        with self.db.transaction():
            self.db.execute(f"TRUNCATE {self.t}")
            self.assertEqual(self.count(db=self.db), 0)
            self.db.execute(f"INSERT INTO {self.t} (n) VALUES (7), (8)")
            self.assertEqual((self.count(db=self.db), self.count()), (2, 3))
        self.db.execute(f"DELETE FROM {self.t} WHERE n = 7; INSERT INTO {self.t} (n) VALUES (7)")
        self.assertEqual([row[0] for row in self.rows()], [7, 8])
        for first, second, left in [("DELETE FROM {} WHERE n = 7", "SELECT * FROM {}", 1), ("INSERT INTO {} VALUES (1)", "TRUNCATE {}", 0),
                                    ("ALTER TABLE {} ADD x INT", "DELETE FROM {} WHERE x = 1", 2)]:
            with self.db.transaction(force_rollback=True):
                self.db.execute(f"{first}; {second}".replace("{}", self.t))
                self.assertEqual(self.count(db=self.db), left)
        self.db.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM {self.t} WHERE n > 0")
        self.other.execute(f"INSERT INTO {self.t} (n) VALUES (9)")
        self.db.execute("COMMIT")
        self.assertEqual([row[0] for row in self.rows()], [9])

    def test_serializable_prevents_write_skew(self):
        for db in self.db, self.other:
            db.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO {self.t} (n) SELECT count(*) FROM {self.t}")
        self.db.execute("COMMIT")
        self.assertRaises(errors.SerializationFailure, self.other.execute, "COMMIT")
        self.assertEqual(self.count(), 1)

    def test_a_read_only_transaction_refuses_every_write(self):
        self.db.execute("SET default_transaction_read_only = on")
        for sql in "INSERT INTO {} (n) VALUES (1)", "COPY {} FROM STDIN", "ALTER TABLE {} ADD x INT", "UNDROP TABLE {}":
            self.assertRaises(errors.ReadOnlySqlTransaction, self.db.execute, sql.format(self.t))


class Alter(Writing):
    def put(self, batch, body, table=None):
        path = f"/v1/tables/{table or self.t}/batches/{batch}"
        try:
            return json.loads(cluster().call("PUT", path, body, {"Content-Type": "text/csv"})[1])["duplicate"]
        except urllib.error.HTTPError as error:
            return error.code

    def test_a_replay_from_before_any_change_is_a_duplicate(self):
        old = "n,name\n1,one\n"
        self.assertIs(self.put("p/1", old), False)
        self.db.execute(f"ALTER TABLE {self.t} ADD COLUMN extra INT, ADD COLUMN IF NOT EXISTS name TEXT")
        self.assertEqual([self.put("p/1", old), self.put("p/1", "n,name,extra\n1,one,\n")], [True, True])
        self.assertEqual([self.put("p/1", "n,name,extra\n1,one,1\n"), self.put("p/2", "n,extra\n2,2\n")], [409, False])
        self.db.execute(f"ALTER TABLE {self.t} RENAME name TO label")
        self.assertEqual([self.put("p/1", old), self.put("p/3", old), self.put("p/1", "n,label\n1,one\n")], [True, 400, True])
        self.db.execute(f"ALTER TABLE {self.t} ADD name TEXT; ALTER TABLE {self.t} RENAME TO {self.t}_new")
        self.assertEqual([self.put("p/1", old), self.put("p/1", old, f"{self.t}_new")], [404, True])
        self.assertEqual([(row[2], *row[-2:]) for row in self.rows(f"{self.t}_new")], [("one", None, None), (None, 2, None)])

    def test_a_view_keeps_its_meaning(self):
        self.fill()
        self.db.execute(f"""CREATE MATERIALIZED VIEW {self.t}_v AS
            SELECT n % 2 AS parity, sum({self.t}.n) AS n, count(i) FROM {self.t} GROUP BY parity""")
        for change in "ADD parity INT", "RENAME n TO was_n", "RENAME i TO n", "RENAME was_n TO i", f"RENAME TO {self.t}_new":
            self.db.execute(f"ALTER TABLE {self.t} {change}")
            self.assertEqual(self.rows(f"{self.t}_v"), [(0, 2, 0), (1, 4, 1)], change)
        self.assertEqual(self.one(f"SELECT sum(n), sum(i) FROM {self.t}_new"), (-7, 6))

    def test_a_table_is_given_a_retention(self):
        now = datetime.now(timezone.utc)
        for age in 0, 40:
            self.db.execute(f"INSERT INTO {self.t} (n, ts) VALUES (%s, %s)", [age, now - timedelta(days=age)])
        self.db.execute(f"ALTER TABLE {self.t} SET (retention = '35 days')")
        for _ in range(20_000):
            if self.count() == 1:
                break
        self.assertEqual([row[0] for row in self.rows()], [0])

    def test_what_cannot_be_done_is_refused(self):
        for change in ["ADD x SERIAL", "ADD x INT UNIQUE", "DROP COLUMN ts", "ALTER ts TYPE DATE",
                       "SET (cluster_by = 'name')", "ADD PRIMARY KEY (n)"]:
            self.assertRaises(errors.FeatureNotSupported, self.db.execute, f"ALTER TABLE {self.t} ADD y INT, {change}")
        self.assertRaises(errors.DuplicateColumn, self.db.execute, f"ALTER TABLE {self.t} RENAME n TO i")
        self.assertEqual(len(self.db.execute(f"SELECT * FROM {self.t} LIMIT 0").description), 8)

    def test_undrop_brings_back_rows_views_and_identities(self):
        self.put("p/1", "n\n7\n")
        self.db.execute(f"CREATE MATERIALIZED VIEW {self.t}_v AS SELECT sum(n) FROM {self.t}")
        self.db.execute(f"DROP TABLE {self.t}")
        self.assertEqual((self.put("p/1", "n\n7\n"), self.count(f"pg_class WHERE relname LIKE '{self.t}%'")), (404, 0))
        self.db.execute(f"CREATE TABLE {self.t} (other INT)")
        self.assertRaises(errors.DuplicateTable, self.db.execute, f"UNDROP TABLE {self.t}")
        self.db.execute(f"DROP TABLE {self.t} PURGE; UNDROP TABLE {self.t}")
        self.assertEqual((self.rows(f"{self.t}_v"), self.put("p/1", "n\n7\n"), self.count()), ([(7,)], True, 1))
        self.db.execute(f"DROP TABLE {self.t}; DROP TABLE {self.t} PURGE")
        self.assertRaises(errors.UndefinedTable, self.db.execute, f"UNDROP TABLE {self.t}")
