"""psycopg 3 and 2, asyncpg, SQLAlchemy, pandas and pyarrow."""

import asyncio, io, json, os, signal, threading, time, unittest, warnings
from datetime import date, datetime, time as clock, timedelta, timezone
from decimal import Decimal

import asyncpg, pandas, psycopg, psycopg2, pyarrow, sqlalchemy
from psycopg import errors

from cluster import Cluster, shared

SUMS = "SELECT district, sum(kwh) AS kwh, max(ts) AS ts FROM readings GROUP BY 1 ORDER BY 1"
ENDLESS = "SELECT count(*) FROM generate_series(1, 200000) a, generate_series(1, 200000) b WHERE a + b = 7"


def one(db, sql, values=None, **options):
    return db.execute(sql, values, **options).fetchone()


class Psycopg(unittest.TestCase):
    def setUp(self):
        self.db = self.enterContext(psycopg.connect(shared().url))

    def test_every_type_goes_there_and_back_in_text_and_in_binary(self):
        values = (True, -7, 2**31 - 1, -(2**63), 0.1, 1e300, float("inf"), "it's \\ \"é\" $1;", "", None,
                  Decimal("-0.00012"), Decimal("1234567890123456789012345678901234.5678"), date(1999, 12, 31),
                  datetime(1969, 7, 20, 20, 17, 40, 1), clock(23, 59, 1, 500), timedelta(days=-3, microseconds=1))
        for mark, binary in ("%t", False), ("%b", True):
            self.assertEqual(one(self.db, "SELECT " + ", ".join([mark] * len(values)), values, binary=binary), values)
            nested = "SELECT ARRAY['a b', NULL, 'NULL', '', '\"\\'], ARRAY[1.50], decode('00ff', 'hex')"
            self.assertEqual(one(self.db, nested, binary=binary), (["a b", None, "NULL", "", '"\\'], [Decimal("1.50")], b"\0\xff"))
            top = one(self.db, "SELECT approx_top_k(district, 1) FROM readings", binary=binary)[0]
            self.assertEqual(top, [("north", 2 if binary else "2")])

    def test_a_parameter_stands_wherever_a_constant_may(self):
        sql = """SELECT date_trunc(%(unit)s, ts), count(*), percentile_disc(%(q)s) WITHIN GROUP (ORDER BY kwh)
            FROM readings WHERE ts >= %(since)s AND district = ANY(%(districts)s) AND meter_id <> ALL(%(but)s)
            GROUP BY date_trunc(%(unit)s, ts) LIMIT %(most)s"""
        since = datetime(2026, 1, 1, 1, 15, tzinfo=timezone(timedelta(hours=1)))
        values = dict(unit="day", q=0.5, since=since, districts=["north", "o'hare"], but=[7, 8], most=5)
        for _ in range(7):
            self.assertEqual(one(self.db, sql, values), (datetime(2026, 1, 1, tzinfo=timezone.utc), 2, Decimal("-0.001")))
        self.assertIsNone(one(self.db, sql, values | {"districts": []}))
        self.db.rollback()

    def test_a_parameter_is_an_instant_or_a_wall_clock_time(self):
        sql = "SELECT {0} AT TIME ZONE 'Europe/Zurich', {0} AT TIME ZONE 'Europe/Zurich'"
        values = datetime(2018, 11, 15), datetime(2018, 11, 15, tzinfo=timezone.utc)
        for mark in "%t", "%b":
            self.assertEqual(one(self.db, sql.format(mark), values), (datetime(2018, 11, 14, 23, tzinfo=timezone.utc), datetime(2018, 11, 15, 1)))
        self.db.execute("SET TIME ZONE 'Europe/Zurich'")
        for binary in False, True:
            row = self.db.execute("SELECT %b::timestamptz, %b", values, binary=binary).fetchone()
            self.assertEqual([it.isoformat() for it in row], ["2018-11-15T00:00:00+01:00", "2018-11-15T01:00:00+01:00"])
        self.db.execute("SET TIME ZONE 'Etc/UTC'")

    def test_errors_have_their_states_and_places(self):
        for sql, error in [("SELEC", errors.SyntaxError), ("SELECT count(*) FROM nope", errors.UndefinedTable),
                           ("SELECT 1 / 0", errors.DivisionByZero), ("SET asof = 1", errors.UndefinedObject),
                           ("SET on_unreachable = maybe", errors.InvalidParameterValue),
                           ("SELECT pg_read_file('/etc/passwd')", errors.UndefinedFunction),
                           ("SELECT * FROM pg_class, '/etc/passwd'", errors.UndefinedTable),
                           ("COPY (SELECT * FROM pg_class) TO '/tmp/x'", errors.FeatureNotSupported)]:
            self.assertRaises(error, self.db.execute, sql)
            self.assertRaises(errors.InFailedSqlTransaction, self.db.execute, "SELECT 1")
            self.db.rollback()
        with self.assertRaises(errors.UndefinedColumn) as raised:
            self.db.execute("SELECT %s, max(nope) FROM readings", ["a long\nvalue"])
        self.assertEqual(raised.exception.diag.statement_position, "16")

    def test_looking_back(self):
        self.db.execute("CREATE TABLE later (n INT)")
        self.db.commit()
        first, second = (shared().put("later", f"p/{n}", "n\n1\n") for n in (1, 2))
        count = "SELECT count(*), tallyfold_snapshot() FROM later"
        self.db.execute(f"SET LOCAL as_of = {first}")
        self.assertEqual(one(self.db, count), (1, first))
        self.assertEqual(one(self.db, "SELECT tallyfold_snapshot(), tallyfold_bounds()"), (first, "exact"))
        self.db.commit()
        self.assertEqual(one(self.db, count), (2, second))
        self.db.execute("DROP TABLE later")

    def test_a_transaction_takes_effect_at_its_commit_or_not_at_all(self):
        def names():
            sql = "SELECT relname FROM pg_class WHERE relname LIKE 'tx%' ORDER BY 1"
            return [name for name, in json.loads(shared().ask(sql)[1])["rows"]]

        self.db.execute("DROP TABLE readings")
        self.db.rollback()
        self.assertEqual(one(self.db, "SELECT count(*) FROM readings"), (3,))
        self.db.execute("CREATE TABLE tx_kept (n INT)")
        with self.assertRaises(errors.DivisionByZero), self.db.transaction():
            self.db.execute("CREATE TABLE tx_undone (n INT)")
            self.db.execute("SELECT 1 / 0")
        self.assertEqual(one(self.db, "SELECT count(*) FROM tx_kept WHERE n > %s", [1]), (0,))
        self.assertEqual(names(), [])
        self.db.commit()
        self.assertEqual(names(), ["tx_kept"])

        self.db.autocommit = True
        with self.assertRaises(errors.DivisionByZero), self.db.pipeline():
            self.db.execute("DROP TABLE tx_kept")
            self.db.execute("SELECT 1 / 0")
        self.db.execute("DROP TABLE tx_kept")

    def test_a_running_query_is_listed_and_can_be_cancelled_or_timed_out(self):
        def running():
            return json.loads(shared().ask("SELECT sql FROM system.queries WHERE protocol = 'postgres'")[1])["rows"]

        def cancel():
            while running() != [[ENDLESS]]:
                time.sleep(0.01)
            self.db.cancel()

        threading.Thread(target=cancel, daemon=True).start()
        self.assertRaisesRegex(errors.QueryCanceled, "user request", self.db.execute, ENDLESS)
        self.assertEqual(running(), [])
        self.db.rollback()
        self.db.execute("SET statement_timeout = '200ms'")
        self.assertRaisesRegex(errors.QueryCanceled, "200 ms", self.db.execute, ENDLESS)

    def test_tls_and_a_token(self):
        cluster = Cluster(1, "--secure")
        url = f"{cluster.url}?sslmode=verify-full&sslrootcert={cluster.dir}/certs/ca.pem"
        self.assertRaisesRegex(errors.OperationalError, "token", psycopg.connect, url, password="guess")
        with open(f"{cluster.dir}/certs/root.token") as token:
            db = self.enterContext(psycopg.connect(url, password=token.read().strip()))
        # This cancel goes over TLS too, and comes too early to stop anything.
        db.cancel_safe()
        self.assertEqual(one(db, "SELECT session_user, current_user"), ("analyst", "(root)"))

    def test_a_partial_answer_warns_and_a_session_never_goes_back(self):
        cluster, said = Cluster(9), []
        cluster.ask("CREATE TABLE t (n INT) WITH (placement = 'scattered')")
        for n in range(60):
            cluster.put("t", f"p{n}/1", "n\n1\n")
        options = {"options": "-c on_unreachable=partial -c client_min_messages=error", "autocommit": True}
        old, new = (self.enterContext(psycopg.connect(cluster.url, **options)) for _ in range(2))
        self.assertEqual(one(old, "SELECT count(*) FROM t"), (60,))
        doomed = one(old, """SELECT replicas FROM system.partitions
            WHERE rows > 0 AND array_to_string(replicas, ',') !~ 'n0|n1' LIMIT 1""")[0]
        for node in cluster.nodes:
            if node["id"] in doomed:
                os.kill(node["pid"], signal.SIGKILL)
        question = "SELECT sum(n), tallyfold_complete(), tallyfold_missing() FROM t"
        self.assertRaises(errors.SerializationFailure, old.execute, question)
        new.add_notice_handler(lambda notice: said.append((notice.severity, notice.message_primary)))
        total, complete, missing = one(new, question)
        lost = sum(gap["rows"] for gap in json.loads(missing))
        self.assertEqual((total + lost, complete, said[0][0]), (60, False, "WARNING"))
        self.assertIn(f"without {lost} rows", said[0][1])
        self.assertEqual(one(new, "SELECT count(*) FROM system.nodes WHERE NOT alive"), (3,))
        old.execute("DISCARD ALL")
        self.assertEqual(one(old, question)[0], total)


class Others(unittest.TestCase):
    def expect_sums(self, frame):
        self.assertEqual(list(frame.district), ["north", "o'hare"])
        self.assertEqual([float(kwh) for kwh in frame.kwh], [3.75, -0.001])
        self.assertEqual(frame.ts[0].replace(tzinfo=None), datetime(2026, 1, 1, 0, 20, 0, 250000))

    def test_pandas_on_a_bare_connection(self):
        for driver in psycopg, psycopg2:
            with warnings.catch_warnings(action="ignore"), driver.connect(shared().url) as db:
                self.expect_sums(pandas.read_sql(SUMS + " LIMIT %s", db, params=[5]))

    def test_sqlalchemy(self):
        for driver in "psycopg", "psycopg2":
            engine = sqlalchemy.create_engine(shared().url.replace(":", f"+{driver}:", 1))
            self.addCleanup(engine.dispose)
            self.expect_sums(pandas.read_sql(SUMS, engine))
            inspector = sqlalchemy.inspect(engine)
            self.assertIn("readings", inspector.get_table_names())
            self.assertEqual(inspector.get_materialized_view_names(), ["district_hours"])
            self.assertIn("FROM readings", inspector.get_view_definition("district_hours"))
            table = sqlalchemy.Table("readings", sqlalchemy.MetaData(), autoload_with=engine)
            self.assertEqual((str(table.c.kwh.type), table.c.ts.nullable), ("NUMERIC(12, 3)", False))
            query = sqlalchemy.select(table).where(table.c.ts > datetime(2026, 1, 1, 1)).limit(5)
            self.assertEqual(list(pandas.read_sql(query, engine).meter_id), [3])

    def test_asyncpg_learns_the_types_first(self):
        async def story():
            async with asyncpg.create_pool(shared().url, min_size=1) as pool, pool.acquire() as db:
                query = await db.prepare("""SELECT date_trunc($1, ts), sum(kwh) * $2::int FROM readings
                    WHERE ts > $3 AND feeder = $4 AND kwh < $5 GROUP BY 1 LIMIT $6""")
                self.assertEqual([it.name for it in query.get_parameters()],
                                 ["text", "int4", "timestamptz", "int4", "numeric", "int8"])
                row = await query.fetchrow("year", 2, datetime(2020, 1, 1, tzinfo=timezone.utc), 1, Decimal(9), 3)
                self.assertEqual(tuple(row), (datetime(2026, 1, 1, tzinfo=timezone.utc), Decimal("3.000")))
                async with db.transaction():
                    rows = db.cursor("SELECT n FROM generate_series(1, 2500) n", prefetch=700)
                    self.assertEqual([row[0] async for row in rows], list(range(1, 2501)))

        asyncio.run(story())

    def test_csv_and_arrow_over_http(self):
        headers, body = shared().ask(SUMS, "text/csv")
        self.expect_sums(pandas.read_csv(io.BytesIO(body), parse_dates=["ts"], date_format="ISO8601"))
        table = pyarrow.ipc.open_stream(shared().ask(SUMS, "application/vnd.apache.arrow.stream")[1]).read_all()
        self.expect_sums(table.to_pandas())
        self.assertEqual(table.schema.metadata[b"tallyfold.columns"].decode(), headers["tallyfold-columns"])
