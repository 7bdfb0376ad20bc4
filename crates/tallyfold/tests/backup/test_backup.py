"""A backup on S3 is plain Parquet, and restores into a cluster of another size."""

import logging
import re
import subprocess
import tempfile
import unittest
import urllib.request
from pathlib import Path

import boto3
import duckdb
from moto.server import ThreadedMotoServer

from cluster import BINARY, Cluster

PLACE = "s3://backups/nightly"
TABLE = """CREATE TABLE t (n BIGINT NOT NULL, k TEXT, d DECIMAL(12,3), x FLOAT8, ok BOOLEAN, day DATE, ts TIMESTAMP)
           WITH (time_column = 'ts', placement = 'scattered')"""
ROWS = """INSERT INTO t SELECT n, 'k' || n % 7, n / 8.0, n / 4.0, n % 3 = 0, DATE '2020-01-01' + n % 30,
          TIMESTAMP '2020-01-01' + n * INTERVAL '1 second' FROM generate_series({}, {}) n"""
TOTALS = """SELECT count(*)::text, sum(d)::text, sum(x)::bigint::text, count(DISTINCT k)::text, max(day)::text,
            (count(*) FILTER (WHERE ok AND ts < '2020-01-01 01:00:00'))::text FROM t"""


class Backup(unittest.TestCase):
    def setUp(self):
        logging.getLogger("werkzeug").setLevel(logging.ERROR)
        server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
        server.start()
        self.addCleanup(server.stop)
        endpoint = "http://%s:%d" % server.get_host_and_port()
        # Its buckets outlast the server.
        urllib.request.urlopen(f"{endpoint}/moto-api/reset", b"").close()
        self.s3 = boto3.client("s3", "us-east-1", endpoint_url=endpoint,
                               aws_access_key_id="key", aws_secret_access_key="secret")
        self.s3.create_bucket(Bucket="backups")
        # Only the commands get these, and not the nodes.
        self.settings = {"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}

    def tallyfold(self, url, *arguments, fails=False):
        done = subprocess.run([BINARY, *arguments, "--url", url], env=self.settings, capture_output=True, text=True)
        self.assertEqual(done.returncode != 0, fails, done.stderr)
        return done.stderr if fails else done.stdout

    def sql(self, url, statement):
        return self.tallyfold(url, "sql", "--format", "csv", "-c", statement).splitlines()[1:]

    def parquet_keys(self):
        listed = self.s3.list_objects_v2(Bucket="backups", Prefix="nightly/tables/t/", Delimiter="/")["Contents"]
        return [it["Key"] for it in listed]

    def totals_by_duckdb(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for key in self.parquet_keys():
            self.s3.download_file("backups", key, folder / Path(key).name)
        with duckdb.connect() as database:
            database.execute(f"CREATE VIEW t AS FROM '{folder}/*.parquet'")
            return [",".join(database.execute(TOTALS).fetchone())]

    def test_an_earlier_backup_of_a_keyed_table(self):
        source = Cluster(3).nodes[0]["http"]
        self.sql(source, TABLE.replace("ts TIMESTAMP)", "ts TIMESTAMP, PRIMARY KEY (n))").replace(", placement = 'scattered'", ""))
        for statement in ROWS.format(0, 4999), "UPDATE t SET d = 0 WHERE n % 10 = 0":
            self.sql(source, statement)
            self.assertIn("1 file written", self.tallyfold(source, "backup", "--to", PLACE))
        totals = self.sql(source, TOTALS)
        self.sql(source, "DELETE FROM t WHERE n < 4000")
        self.tallyfold(source, "backup", "--to", PLACE)

        target = Cluster(1).nodes[0]["http"]
        _, good, _ = re.findall(r"snapshot (\d+)", self.tallyfold(target, "restore", "--from", PLACE, "--list"))
        self.tallyfold(target, "restore", "--from", PLACE, "--snapshot", good)
        self.assertEqual(self.sql(target, TOTALS), totals)

        self.tallyfold(source, "backup", "--to", PLACE, "--current-rows", "--keep-days", "0")
        self.assertEqual(self.s3.list_objects_v2(Bucket="backups", Prefix="nightly/earlier/")["KeyCount"], 0)
        self.assertEqual(self.totals_by_duckdb(), self.sql(source, TOTALS))

    def test_a_bucket_that_keeps_versions_is_named(self):
        source = Cluster(1).nodes[0]["http"]
        for status in None, "Enabled":
            if status:
                self.s3.put_bucket_versioning(Bucket="backups", VersioningConfiguration={"Status": status})
            done = subprocess.run([BINARY, "backup", "--to", PLACE, "--url", source], env=self.settings, capture_output=True, text=True, check=True)
            self.assertEqual(f"the bucket of {PLACE} keeps former versions" in done.stderr, bool(status), done.stderr)

    def test_to_s3_and_back(self):
        source = Cluster(4).nodes[0]["http"]
        self.sql(source, TABLE)
        for first in range(0, 40_000, 5000):
            self.sql(source, ROWS.format(first, first + 4999))
        self.tallyfold(source, "backup", "--to", PLACE)
        self.assertEqual(self.totals_by_duckdb(), self.sql(source, TOTALS))

        self.sql(source, "DELETE FROM t WHERE n < 100")
        self.assertIn("1 file written", self.tallyfold(source, "backup", "--to", PLACE))
        self.assertEqual(self.totals_by_duckdb(), self.sql(source, TOTALS))

        target = Cluster(1).nodes[0]["http"]
        key = self.parquet_keys()[0]
        whole = self.s3.get_object(Bucket="backups", Key=key)["Body"].read()
        self.s3.put_object(Bucket="backups", Key=key, Body=whole[::-1])
        self.assertIn(f"s3://backups/{key}", self.tallyfold(target, "restore", "--from", PLACE, fails=True))
        self.s3.put_object(Bucket="backups", Key=key, Body=whole)
        self.tallyfold(target, "restore", "--from", PLACE)
        self.assertEqual(self.sql(target, TOTALS), self.sql(source, TOTALS))

        self.assertIn("s3://absent", self.tallyfold(source, "backup", "--to", "s3://absent/x", fails=True))
