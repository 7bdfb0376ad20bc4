"""ADBC, connectorx, Polars and Ibis, and the SQL that Superset sends."""

import unittest
from datetime import datetime, timezone
from decimal import Decimal

import connectorx, ibis, polars, psycopg, pyarrow
from adbc_driver_postgresql import dbapi as adbc

from cluster import Cluster, shared

SUMS = "SELECT district, count(*) AS n, max(ts) AS ts FROM readings GROUP BY 1 ORDER BY 1"
SUMMED = [("north", 2, datetime(2026, 1, 1, 0, 20, 0, 250000, timezone.utc)), ("o'hare", 1, datetime(2026, 1, 1, 2, tzinfo=timezone.utc))]


class Adbc(unittest.TestCase):
    def test_reads_every_type_and_binds_parameters(self):
        with adbc.connect(shared().url) as db, db.cursor() as cursor:
            cursor.execute("SELECT * FROM readings ORDER BY 1")
            rows = cursor.fetch_arrow_table()
            self.assertEqual(rows["kwh"].to_pylist(), ["1.500", "2.250", "-0.001"])
            self.assertEqual(rows["ok"].to_pylist(), [True, False, None])
            self.assertEqual(db.adbc_get_table_schema("readings").types, rows.schema.types)
            cursor.execute("SELECT count(*) FROM readings WHERE meter_id > $1", (1,))
            self.assertEqual(cursor.fetchall(), [(2,)])

    def test_lists_tables_and_columns(self):
        with adbc.connect(shared().url) as db:
            [catalog] = db.adbc_get_objects(db_schema_filter="public", table_name_filter="readings").read_all().to_pylist()
        [table] = catalog["catalog_db_schemas"][0]["db_schema_tables"]
        self.assertEqual((len(table["table_columns"]), table["table_constraints"]), (8, []))

    def test_ingests(self):
        rows = pyarrow.table({"n": [1, 2], "note": ["a", None], "ts": [datetime(2026, 1, 1, tzinfo=timezone.utc), None]})
        with adbc.connect(Cluster(1).url) as db, db.cursor() as cursor:
            cursor.adbc_ingest("ingested", rows)
            db.commit()
            cursor.execute("SELECT * FROM ingested ORDER BY 1")
            self.assertEqual(cursor.fetch_arrow_table().to_pylist(), rows.to_pylist())


class Frames(unittest.TestCase):
    def test_polars_through_both_drivers(self):
        for engine in "adbc", "connectorx":
            self.assertEqual(polars.read_database_uri(SUMS, shared().url, engine=engine).rows(), SUMMED)

    def test_connectorx_in_parallel(self):
        frame = connectorx.read_sql(shared().url, "SELECT * FROM readings", partition_on="meter_id", partition_num=2)
        self.assertEqual(sorted(frame["kwh"]), [-0.001, 1.5, 2.25])

    def test_ibis_from_listing_to_an_aggregate(self):
        db = ibis.connect(shared().url)
        self.addCleanup(db.disconnect)
        self.assertIn("readings", db.list_tables())
        readings = db.table("readings")
        hours = (readings.filter(readings.ts >= "2026-01-01")
                 .group_by("district", hour=readings.ts.truncate("h"))
                 .aggregate(kwh=readings.kwh.sum(), meters=readings.meter_id.nunique())
                 .order_by("hour"))
        self.assertEqual(hours.execute().values.tolist(), [
            ["north", datetime(2026, 1, 1, 0), Decimal("3.750"), 2],
            ["o'hare", datetime(2026, 1, 1, 2), Decimal("-0.001"), 1]])

    def test_a_time_series_chart_of_superset(self):
        chart = """SELECT DATE_TRUNC('hour', ts) AS ts, sum(kwh) AS "SUM(kwh)" FROM public.readings
            WHERE ts >= TO_TIMESTAMP('2026-01-01 00:15:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')
              AND ts < TO_TIMESTAMP('2026-01-02 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')
              AND day >= TO_DATE('2026-01-01', 'YYYY-MM-DD')
            GROUP BY DATE_TRUNC('hour', ts) ORDER BY "SUM(kwh)" DESC LIMIT 10000"""
        with psycopg.connect(shared().url) as db:
            self.assertEqual(db.execute(chart).fetchall(), [(datetime(2026, 1, 1, tzinfo=timezone.utc), Decimal("2.250"))])
