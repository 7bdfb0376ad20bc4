"""psql, JDBC, and the SQL that Grafana sends."""

import os, subprocess, unittest

from cluster import shared


def psql(*commands):
    arguments = [part for command in commands for part in ("-c", command)]
    return subprocess.run(["psql", "-XAt", shared().url, *arguments], capture_output=True, text=True)


class Psql(unittest.TestCase):
    def lines(self, command):
        done = psql(command)
        self.assertEqual(done.returncode, 0, f"{command}: {done.stderr}")
        return done.stdout.splitlines()

    def test_lists(self):
        table, view = "public|readings|table|tallyfold", "public|district_hours|materialized view|tallyfold"
        self.assertEqual(self.lines(r"\dt r*"), [table])
        self.assertEqual(self.lines(r"\dm"), [view])
        self.assertLessEqual({table, view}, set(self.lines(r"\d")))
        self.assertIn("system|nodes|view|tallyfold", self.lines(r"\dv system.*"))
        self.assertRegex(self.lines(r"\l")[0], r"^tallyfold\|tallyfold\|UTF8\|")
        self.assertRegex(self.lines(r"\l+")[0], r"^tallyfold\|.*\|\d+ (bytes|kB|MB)\|pg_default\|")
        for command in r"\dt+ \d+ \dn \du \di \df \dx \ds \dv".split():
            self.lines(command)

    def test_describes(self):
        self.assertEqual(self.lines(r"\d readings")[:5], [
            "meter_id|bigint||not null|", "district|text||not null|", "feeder|integer|||",
            "ts|timestamp with time zone||not null|", "kwh|numeric(12,3)|||"])
        self.assertEqual(self.lines(r"\d+ district_hours")[2][:18], "sum|numeric(38,3)|")
        self.assertEqual(len(self.lines(r"\d+ readings")), 8)
        self.assertEqual(self.lines(r"\d system.queries")[0], "id|bigint|||")

    def test_an_error_points_at_its_word(self):
        done = psql("SELECT 'é'; SELECT 2,\n  sum(kwhh) FROM readings; SELECT 3")
        self.assertEqual(done.stdout, "é\n")
        self.assertIn('"kwh"?\nLINE 2:   sum(kwhh) FROM readings; SELECT 3\n              ^', done.stderr)

    def test_the_notice_states_the_bounds(self):
        said = psql("SELECT approx_count_distinct(meter_id) AS meters FROM readings").stderr
        self.assertRegex(said, r"NOTICE:  snapshot \d+, complete; meters within 2% at 99% confidence")

    def test_grafana_finds_tables_and_columns(self):
        self.assertEqual(self.lines("SELECT current_setting('server_version_num')::int/100 as version"), ["1400"])
        self.assertEqual(self.lines("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"), [])
        path = "string_to_array(current_setting('search_path'),',')"
        on_path = f"""quote_ident(table_schema) IN (
            SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
            FROM generate_series(array_lower({path},1), array_upper({path},1)) as i, {path} s)"""
        tables = self.lines(f"""SELECT CASE WHEN {on_path} THEN quote_ident(table_name)
            ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
            FROM information_schema.tables
            WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
            ORDER BY CASE WHEN {on_path} THEN 0 ELSE 1 END, 1""")
        self.assertEqual((tables[0], tables[-1]), ("district_hours", "system.tables"))
        for name in "'readings'", "'public.readings'":
            columns = self.lines(f"""SELECT quote_ident(column_name) AS "column", data_type AS "type"
                FROM information_schema.columns WHERE CASE WHEN array_length(parse_ident({name}),1) = 2
                THEN quote_ident(table_schema) = (parse_ident({name}))[1]
                  AND quote_ident(table_name) = (parse_ident({name}))[2]
                ELSE quote_ident(table_name) = {name} AND {on_path} END""")
            self.assertEqual((len(columns), columns[3]), (8, "ts|timestamp with time zone"))

    def test_grafana_draws_a_series(self):
        series = self.lines("""SELECT floor(extract(epoch from ts)/3600)*3600 AS "time", district AS metric,
            sum(kwh), tallyfold_complete() FROM readings
            WHERE ts BETWEEN '2026-01-01T00:15:00.123Z' AND '2026-01-02T00:00:00Z' GROUP BY 1, 2 ORDER BY 1""")
        self.assertEqual(series, ["1767225600|north|2.250|t", "1767232800|o'hare|-0.001|t"])


class Jdbc(unittest.TestCase):
    def test_queries_and_metadata(self):
        url = f"jdbc:postgresql://{shared().nodes[0]['pg']}/tallyfold?user=analyst"
        done = subprocess.run(["java", "-cp", os.environ["JDBC_JAR"], "Jdbc.java", url], capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stderr)
