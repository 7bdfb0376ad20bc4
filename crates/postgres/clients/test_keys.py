"""Primary keys and corrections, as drivers and tools see them."""

import asyncio, datetime, decimal, unittest

import asyncpg, psycopg, sqlalchemy
from psycopg import errors
from sqlalchemy import orm
from sqlalchemy.dialects.postgresql import insert

from cluster import shared
from test_tools import psql

NOON = datetime.datetime(2026, 1, 1, 12, tzinfo=datetime.UTC)


def engine():
    return sqlalchemy.create_engine(shared().url.replace("postgresql:", "postgresql+psycopg:"))


class Catalog(unittest.TestCase):
    def test_psql_shows_the_key(self):
        shown = psql(r"\pset tuples_only off", r"\pset format aligned", r"\d versioned")
        self.assertIn('"versioned_pkey" PRIMARY KEY, btree (ts, meter)', shown.stdout, shown.stderr)
        self.assertIn("public|versioned_pkey|index|tallyfold|versioned", psql(r"\di").stdout)

    def test_the_usual_queries_find_the_key(self):
        for sql, wanted in [
            ("""SELECT a.attname FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY(i.indkey)
                WHERE i.indrelid = 'versioned'::regclass AND i.indisprimary ORDER BY 1""", "meter\nts\n"),
            ("SELECT indkey[0] FROM pg_index WHERE indrelid = 'versioned'::regclass", "2\n"),
            ("SELECT conname, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'versioned'::regclass",
             "versioned_pkey|{2,1}|PRIMARY KEY (ts, meter)\n"),
            ("""SELECT k.column_name FROM information_schema.table_constraints c JOIN information_schema.key_column_usage k USING (constraint_name)
                WHERE c.table_name = 'versioned' AND constraint_type = 'PRIMARY KEY' ORDER BY ordinal_position""", "ts\nmeter\n"),
            ("SELECT indexdef FROM pg_indexes WHERE tablename = 'versioned'", "CREATE UNIQUE INDEX versioned_pkey ON public.versioned USING btree (ts, meter)\n"),
            ("SELECT count(*) FROM information_schema.tables WHERE table_name LIKE 'versioned%'", "1\n"),
        ]:
            done = psql(sql)
            self.assertEqual(done.stdout, wanted, done.stderr)

    def test_sqlalchemy_reflects_the_key(self):
        inspector = sqlalchemy.inspect(engine())
        self.assertEqual(inspector.get_pk_constraint("versioned")["constrained_columns"], ["ts", "meter"])
        self.assertEqual(inspector.get_pk_constraint("readings")["constrained_columns"], [])
        self.assertEqual(inspector.get_indexes("versioned") + inspector.get_foreign_keys("versioned") + inspector.get_unique_constraints("versioned"), [])


class Corrections(unittest.TestCase):
    def setUp(self):
        self.db = psycopg.connect(shared().url, autocommit=True)
        self.addCleanup(self.db.close)
        self.addCleanup(self.db.execute, "DROP TABLE IF EXISTS fixed PURGE")

    def create(self):
        self.db.execute("""CREATE TABLE fixed (meter INT, ts TIMESTAMP, kwh DECIMAL(9,3), version INT, PRIMARY KEY (meter, ts))
                           WITH (time_column = 'ts', version_column = 'version')""")

    def rows(self, columns="meter, kwh::float8, version"):
        return self.db.execute(f"SELECT {columns} FROM fixed ORDER BY 1").fetchall()

    def test_a_model_is_created_changed_and_deleted(self):
        class Base(orm.DeclarativeBase):
            pass

        class Customer(Base):
            __tablename__ = "fixed"
            meter: orm.Mapped[int] = orm.mapped_column(primary_key=True, autoincrement=False)
            tariff: orm.Mapped[str]

        Base.metadata.create_all(database := engine())
        with orm.Session(database) as session:
            session.add_all(Customer(meter=meter, tariff="flat") for meter in range(4))
            session.commit()
            session.get(Customer, 1).tariff = "dual"
            session.delete(session.get(Customer, 2))
            upsert = insert(Customer).values([{"meter": 3, "tariff": "peak"}, {"meter": 9, "tariff": "new"}])
            upsert = upsert.on_conflict_do_update(index_elements=["meter"], set_={"tariff": upsert.excluded.tariff})
            self.assertEqual(session.scalars(upsert.returning(Customer.meter)).all(), [3, 9])
            session.commit()
        self.assertEqual(self.rows("*"), [(0, "flat"), (1, "dual"), (3, "peak"), (9, "new")])

    def test_parameters_and_returned_columns_are_described(self):
        async def run():
            db = await asyncpg.connect(shared().url)
            kwh = decimal.Decimal("1.5")
            upsert = await db.prepare("INSERT INTO fixed VALUES ($1, $2, $3) ON CONFLICT (meter, ts) DO UPDATE SET version = $4 RETURNING version + $5 AS next")
            self.assertEqual([it.name for it in upsert.get_parameters()], ["int4", "timestamptz", "numeric", "int4", "int4"])
            self.assertEqual([await upsert.fetchval(1, NOON, kwh, 7, 1) for _ in range(2)], [None, 8])
            self.assertEqual(await db.execute("UPDATE fixed SET kwh = $1 WHERE ts = $2", 2 * kwh, NOON), "UPDATE 1")
            merge = "MERGE INTO fixed f USING (SELECT $1::int AS m) s ON meter = m WHEN NOT MATCHED THEN INSERT VALUES (m, $2, $3)"
            self.assertEqual(await db.execute(merge, 2, NOON, kwh), "MERGE 1")
            self.assertEqual(await db.fetchval("WITH gone AS (SELECT $1::int AS m) DELETE FROM fixed USING gone WHERE meter = m RETURNING kwh", 2), kwh)
            await db.close()

        self.create()
        asyncio.run(run())
        self.assertEqual(self.rows(), [(1, 3, 7)])

    def test_a_version_is_never_lowered(self):
        self.create()
        self.db.execute("INSERT INTO fixed VALUES (1, %s, 1, 5)", [NOON])
        for sql in ["UPDATE fixed SET version = 4", "UPDATE fixed SET version = NULL",
                    f"INSERT INTO fixed VALUES (1, '{NOON}', 2, 1) ON CONFLICT (meter, ts) DO UPDATE SET version = excluded.version"]:
            self.assertRaises(errors.CheckViolation, self.db.execute, sql)
        self.db.execute("UPDATE fixed SET kwh = 2")
        self.assertEqual(self.rows(), [(1, 2, 5)])
        self.db.execute(f"DELETE FROM fixed WHERE kwh = 2; INSERT INTO fixed VALUES (1, '{NOON}', 3, 1)")
        self.db.execute("UPDATE fixed SET meter = 2, version = 0")
        self.assertEqual(self.rows(), [(2, 3, 0)])

    def test_a_repeated_insert_has_each_row_checked(self):
        self.create()
        sql = "INSERT INTO fixed VALUES (%s, %s, %s, %s)"
        rows = [(meter, NOON, None if meter % 3 else -meter / 4, meter % 2 or None) for meter in range(30)]
        for bad, error in [((7, NOON, 1.0, 1), errors.UniqueViolation), ((50, NOON, 1e9, 1), errors.NumericValueOutOfRange), ((None, NOON, 1.0, 1), errors.NotNullViolation)]:
            with self.assertRaises(error), self.db.transaction():
                self.db.cursor().executemany(sql, [*rows, bad])
        with self.db.transaction():
            self.db.cursor().executemany(sql, rows)
        self.assertEqual(self.rows("meter, ts, kwh::float8, version"), rows)

    def test_a_transaction_alters_and_then_corrects(self):
        for key in ["", ", PRIMARY KEY (meter)"]:
            self.db.execute(f"DROP TABLE IF EXISTS fixed PURGE; CREATE TABLE fixed (meter INT, kwh INT{key}); INSERT INTO fixed VALUES (1, 1), (2, 2), (3, 3)")
            with self.db.transaction():
                for sql in ["ALTER TABLE fixed RENAME meter TO id", "ALTER TABLE fixed ADD note TEXT", "UPDATE fixed SET note = 'low' WHERE kwh < 3",
                            "DELETE FROM fixed WHERE note IS NULL", "INSERT INTO fixed VALUES (3, 9, 'new')", "UPDATE fixed SET kwh = 0 WHERE note = 'low' AND id = 1"]:
                    self.db.execute(sql)
                within = self.rows("*")
            self.assertEqual([within, self.rows("*")], [[(1, 0, "low"), (2, 2, "low"), (3, 9, "new")]] * 2)
        for sql in ["ADD PRIMARY KEY (kwh)", "ADD other INT PRIMARY KEY", "DROP CONSTRAINT fixed_pkey"]:
            self.assertRaisesRegex(errors.FeatureNotSupported, "PRIMARY KEY cannot", self.db.execute, f"ALTER TABLE fixed {sql}")
