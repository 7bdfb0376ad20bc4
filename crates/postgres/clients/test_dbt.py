"""dbt itself builds the project in dbt/ twice, with a token that is no admin."""

import json, os, shutil, subprocess, tempfile, unittest
from decimal import Decimal

import psycopg

from cluster import BINARY, Cluster

SOURCES = """
CREATE TABLE readings (meter_id BIGINT NOT NULL, ts TIMESTAMP NOT NULL, kwh DECIMAL(12,3)) WITH (time_column = 'ts');
INSERT INTO readings VALUES (1, '2026-01-01 10:00', 1), (1, '2026-01-01 11:00', 2), (2, '2026-01-02 10:00', 4);
CREATE TABLE customers (meter_id BIGINT PRIMARY KEY, tariff TEXT, changed TIMESTAMP);
INSERT INTO customers VALUES (1, 'flat', '2026-01-01'), (2, 'dual', '2026-01-01')"""
CHANGES = """
INSERT INTO readings VALUES (2, '2026-01-02 11:00', 8), (1, '2026-01-03 10:00', 16);
UPDATE customers SET tariff = 'flat', changed = '2026-01-03' WHERE meter_id = 2"""


class Dbt(unittest.TestCase):
    def setUp(self):
        cluster = Cluster(3, "--secure")
        self.addCleanup(cluster.stop)
        self.folder = self.enterContext(tempfile.TemporaryDirectory())
        shutil.copytree(os.path.dirname(os.path.abspath(__file__)) + "/dbt", self.folder, dirs_exist_ok=True)
        with open(cluster.dir + "/certs/root.token") as file:
            root = file.read().strip()
        made = [BINARY, "token", "--url", "https://" + cluster.nodes[0]["http"], "--ca", cluster.dir + "/certs/ca.pem", "--token", root]
        token = subprocess.check_output([*made, "create", "dbt", "--rights=read", "--tables=public.*", "--schemas=marts,history"], text=True)
        port = cluster.nodes[0]["pg"].split(":")[1]
        self.environment = os.environ | {"PGPORT": port, "PGPASSWORD": token.strip(), "DO_NOT_TRACK": "1"}
        self.admin = self.enterContext(psycopg.connect(cluster.url, password=root, autocommit=True))
        self.admin.execute(SOURCES)

    def dbt(self, *words):
        ran = subprocess.run([os.environ["DBT"], *words], cwd=self.folder, env=self.environment, capture_output=True, text=True)
        self.assertEqual(ran.returncode, 0, ran.stdout + ran.stderr)

    def rows(self, relation, columns="*"):
        return sorted(self.admin.execute(f"SELECT {columns} FROM {relation}").fetchall())

    def test_every_kind_of_model_is_built_and_built_again(self):
        self.dbt("build")
        self.assertEqual(self.rows("marts.bills"), [(1, Decimal("0.60"), Decimal("1.5")), (2, Decimal("0.60"), 4)])
        self.admin.execute(CHANGES)
        for words in [["build"], ["build", "--full-refresh"]]:
            self.dbt(*words)
            self.assertEqual(self.rows("marts.bills"), [(1, Decimal("3.80"), Decimal("6.33")), (2, Decimal("2.40"), 6)])
            self.assertEqual(self.rows("marts.appended", "count(*), sum(kwh)"), [(5, 31)])
            for model in ["days", "days_merged"]:
                self.assertEqual(self.rows(f"marts.{model}", "meter_id, kwh"), [(1, 3), (1, 16), (2, 12)])
            self.assertEqual(self.rows("marts.by_meter"), [(1, 19), (2, 12)])
            self.assertEqual(self.rows("marts.by_tariff"), [("flat", 31)])
            for snapshot in ["by_time", "by_values"]:
                versions = self.rows(f"history.{snapshot}", "meter_id, tariff, dbt_valid_to IS NULL")
                self.assertEqual(versions, [(1, "flat", True), (2, "dual", False), (2, "flat", True)])

        self.dbt("docs", "generate")
        with open(self.folder + "/target/catalog.json") as file:
            bills = json.load(file)["nodes"]["model.utility.bills"]
        self.assertEqual(bills["metadata"]["comment"], "Each meter's bill.")
        self.assertEqual((bills["columns"]["meter_id"]["type"], bills["columns"]["meter_id"]["comment"]), ("bigint", "The meter."))
        with psycopg.connect(self.admin.info.dsn, password=self.environment["PGPASSWORD"], autocommit=True) as own:
            for sql in ["DELETE FROM readings", "CREATE TABLE t (a INT)", "DROP TABLE customers CASCADE", "CREATE SCHEMA other"]:
                self.assertRaises(psycopg.errors.InsufficientPrivilege, own.execute, sql)
