"""P9, P55, P56, P61, P64: a keyed table's retention has grown, and an expired row could outrank a late one, or a view count
both. No way into the table then confirms a batch without the late row. CONTROL=1 has no version and no view, so it counts."""
import datetime
import json
import os
import subprocess

import psycopg
from lab import BINARY, Cluster, case, demand, until

CONTROL = bool(os.environ.get("CONTROL"))


def rows(meter, *days_ago):
    return "".join(f"{meter},{datetime.date.today() - datetime.timedelta(days)},1\n" for days in days_ago)


@case
def _():
    with Cluster(1) as c:
        def put(meter, ages, query=""):
            return c.call("PUT", f"/v1/tables/{table}/batches/p{meter}/1{query}", "meter,ts,v\n" + rows(meter, *ages), content_type="text/csv")[0] == 200

        def load(meter, ages):
            (file := c.folder / f"{meter}.csv").write_text("meter,ts,v\n" + rows(meter, *ages))
            return any(subprocess.run([BINARY, "load", table, file, "--url", c.nodes["n0"]["http"]]).returncode == 0 for _ in range(2))

        def insert(meter, ages):
            values = ", ".join("(%s, '%s', %s)" % tuple(line.split(",")) for line in rows(meter, *ages).split())
            return c.ask(f"INSERT INTO {table} VALUES {values}")[0] == 200

        def copy(meter, ages):
            try:
                with c.pg() as session, session.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as sink:
                    sink.write(rows(meter, *ages))
                return True
            except psycopg.Error:
                return False

        for table in "versioned", "outlived":
            version = ", version_column = 'v'" if table == "versioned" and not CONTROL else ""
            c.sql(f"CREATE TABLE {table} (meter INT, ts TIMESTAMP, v INT NOT NULL, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts'{version})")
            if table == "outlived" and not CONTROL:
                c.sql("CREATE MATERIALIZED VIEW days WITH (retention = 'forever') AS SELECT ts::date AS day, count(*) FROM outlived GROUP BY 1")
            assert put(0, (40, 1))
            c.sql(f"ALTER TABLE {table} SET (retention = '35 days')")
            assert until(lambda: c.rows(f"SELECT count(*) FROM {table}") == [[1]], 60), "nothing expired"
            c.sql(f"ALTER TABLE {table} SET (retention = 'forever')")
            ways = [put, lambda *batch: put(*batch, "?from_offset=0"), load, insert, copy]
            for meter, (way, ages) in enumerate(((way, ages) for way in ways for ages in [(40, 1), (365, 40)]), 1):
                is_confirmed = way(meter, ages)
                [[found]] = c.rows(f"SELECT count(*) FROM {table} WHERE meter = {meter}")
                demand((is_confirmed, found) == ((True, 2) if CONTROL else (False, 0)),
                       f"{table}: {way.__name__} of {json.dumps(ages)} days is confirmed: {is_confirmed}, and {found} rows count")
