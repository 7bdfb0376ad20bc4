"""Tools that make tables of their own: pandas, Alembic, Ibis, ADBC, and Telegraf's statements. Also postgres_fdw."""

import contextlib, glob, io, os, shutil, subprocess, tempfile, unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, time, timezone
from decimal import Decimal

import ibis, pandas, polars, psycopg, pyarrow
import sqlalchemy as sa
from adbc_driver_postgresql import dbapi as adbc
from alembic import command
from alembic.config import Config

from cluster import Cluster

ENVIRONMENT = """
from alembic import context
with context.config.attributes["engine"].begin() as connection:
    context.configure(connection=connection, target_metadata=context.config.attributes["model"])
    context.run_migrations()
"""


def setUpModule():
    global cluster, db, engine
    cluster = Cluster()
    db = psycopg.connect(cluster.url, autocommit=True)
    engine = sa.create_engine(cluster.url.replace("postgresql", "postgresql+psycopg"), poolclass=sa.NullPool)
    unittest.addModuleCleanup(cluster.stop)
    unittest.addModuleCleanup(db.close)


class Frames(unittest.TestCase):
    def test_pandas_writes_a_frame_with_its_index(self):
        frame = pandas.DataFrame({"kwh": [1.5, 2.5], "name": ["a", "b"], "starts": [time(6, 30), time(21)]})
        db.execute("CREATE SCHEMA frames")
        for schema, if_exists in [(None, "fail"), (None, "replace"), ("frames", "append"), ("frames", "replace")]:
            frame.to_sql("frame", engine, schema=schema, if_exists=if_exists)
            read = pandas.read_sql_table("frame", engine, schema=schema, index_col="index")
            self.assertEqual(read.to_dict(), frame.to_dict())

    def test_ibis_uses_temporary_tables_and_views(self):
        connection = ibis.connect(cluster.url)
        self.addCleanup(connection.disconnect)
        made = connection.create_table("by_ibis", ibis.memtable({"n": [1, 2, 3]}))
        self.assertEqual(connection.sql("SELECT n * 2 AS twice FROM by_ibis").twice.sum().execute(), 12)
        self.assertEqual(made.join(ibis.memtable({"n": [2, 3, 4]}), "n").cache().n.sum().execute(), 5)
        self.assertIn("by_ibis", connection.list_tables())

    def test_adbc_and_polars_write_decimals_and_temporary_tables(self):
        polars.DataFrame({"chf": [Decimal("0.21"), Decimal("12.00")]}).write_database("by_polars", cluster.url, engine="adbc")
        with adbc.connect(cluster.url) as connection, connection.cursor() as cursor:
            narrow = {"n": pyarrow.array([2], pyarrow.int16()), "x": pyarrow.array([0.5], pyarrow.float32())}
            cursor.adbc_ingest("picked", pyarrow.table(narrow), temporary=True)
            cursor.execute("SELECT sum(chf * n * x) FROM by_polars, picked")
            self.assertEqual(cursor.fetchall(), [(12.21,)])


class Alembic(unittest.TestCase):
    def test_generated_migrations_go_up_and_down(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        self.enterContext(contextlib.redirect_stdout(io.StringIO()))
        config = Config(folder + "/alembic.ini")
        db.execute("CREATE SCHEMA migrated")
        config.attributes["engine"] = sa.create_engine(engine.url, poolclass=sa.NullPool, connect_args={"options": "-c search_path=migrated"})
        command.init(config, folder + "/scripts")
        config.set_main_option("script_location", folder + "/scripts")
        with open(folder + "/scripts/env.py", "w") as file:
            file.write(ENVIRONMENT)

        def migrate(*columns):
            model = config.attributes["model"] = sa.MetaData()
            sa.Table("meters", model, sa.Column("id", sa.Integer, primary_key=True), *columns)
            command.revision(config, autogenerate=True)
            command.upgrade(config, "head")
            command.check(config)

        migrate(sa.Column("name", sa.Text, index=True), sa.Column("kw", sa.Numeric(6, 1)), sa.Column("note", sa.Text), sa.CheckConstraint("kw > 0"))
        db.execute("INSERT INTO migrated.meters (name, kw, note) VALUES ('a', 1.5, 'x'), ('b', 2, 'y')")
        migrate(sa.Column("name", sa.Text, nullable=False, comment="Its name."), sa.Column("kw", sa.Numeric(9, 2)),
                sa.Column("phases", sa.Integer, nullable=False, server_default="3"))
        self.assertEqual(db.execute("SELECT * FROM migrated.meters ORDER BY 1").fetchall(), [(1, "a", 1.5, 3), (2, "b", 2, 3)])
        self.assertRaises(psycopg.errors.CheckViolation, db.execute, "UPDATE migrated.meters SET kw = 0")
        command.downgrade(config, "base")
        self.assertEqual(sa.inspect(engine).get_table_names("migrated"), ["alembic_version"])


class Telegraf(unittest.TestCase):
    COLUMNS = """SELECT column_name, CASE WHEN data_type='USER-DEFINED' THEN udt_name ELSE data_type END,
        col_description(format('%%I.%%I', table_schema, table_name)::regclass::oid, ordinal_position)
        FROM information_schema.columns WHERE table_schema = %s and table_name = %s"""

    def write(self, field):
        """What its output plugin does for a metric with a field that is new."""
        with psycopg.connect(cluster.url) as agent:
            agent.execute("SELECT pg_advisory_xact_lock(%s)", ["5705450890675909945"])
            if not agent.execute(self.COLUMNS, ["public", "cpu"]).fetchall():
                agent.execute('CREATE TABLE "public"."cpu" ("time" timestamp without time zone, "host" text)')
                agent.execute("""COMMENT ON COLUMN "public"."cpu"."host" IS 'tag'""")
            agent.execute(f'ALTER TABLE "public"."cpu" ADD COLUMN IF NOT EXISTS "{field}" numeric')
            agent.commit()
            with agent.cursor().copy(f'copy "public"."cpu" ( "time", "host", "{field}" ) from stdin binary;') as copy:
                copy.set_types(["timestamptz", "text", "numeric"])
                copy.write_row([datetime.now(timezone.utc), "a", Decimal(2**64 - 1)])

    def test_agents_that_start_together_lose_no_field(self):
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.write, ["idle", "busy", "steal"]))
        self.assertEqual(db.execute("SELECT sum(idle), sum(busy), sum(steal) FROM cpu").fetchone(), (2**64 - 1,) * 3)
        self.assertIn(("host", "text", "tag"), db.execute(self.COLUMNS, ["public", "cpu"]).fetchall())


class ForeignTables(unittest.TestCase):
    def test_postgres_fdw_imports_a_schema_reads_and_inserts(self):
        folder, user = self.enterContext(tempfile.TemporaryDirectory()), "postgres" if os.geteuid() == 0 else None
        shutil.chown(folder, user or os.geteuid())

        def run(program, *words):
            path = max(glob.glob(f"/usr/lib/postgresql/*/bin/{program}"))
            subprocess.run([path, "-D", "data", *words], user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

        run("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-sync")
        run("pg_ctl", "-l", "log", "-o", f"-k {folder} -h '' -c fsync=off", "start")
        self.addCleanup(run, "pg_ctl", "-m", "immediate", "stop")
        db.execute("CREATE SCHEMA far; CREATE TABLE far.t (meter INT NOT NULL, kwh DECIMAL(9,1) DEFAULT 0); INSERT INTO far.t VALUES (1, 1.5), (2, 2)")
        local = self.enterContext(psycopg.connect(host=folder, user="postgres", autocommit=True))
        local.execute(f"""CREATE EXTENSION postgres_fdw;
            CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{db.info.port}');
            CREATE USER MAPPING FOR postgres SERVER far; IMPORT FOREIGN SCHEMA far FROM SERVER far INTO public""")
        local.execute("INSERT INTO t VALUES (2, 4)")
        self.assertEqual(local.execute("SELECT meter, sum(kwh) FROM t WHERE kwh > 1 GROUP BY 1 ORDER BY 1").fetchall(), [(1, 1.5), (2, 6)])
        self.assertEqual(local.execute("SELECT count(*) FROM t JOIN generate_series(2, 9) AS g (meter) USING (meter)").fetchone(), (2,))
