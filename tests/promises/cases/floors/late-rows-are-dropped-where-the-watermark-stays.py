"""P9, P1: after a longer retention, a keyed table with a version column or a lasting view counts a batch's rows that lie within
that retention, or refuses the batch. It never confirms it without them, and `load` does not call them too old.

CONTROL=1 has neither a version column nor a view.
"""
import datetime
import os
import subprocess

from lab import BINARY, Cluster, case, demand, until


def rows(meter, *days_ago):
    return "meter,ts,v\n" + "".join(f"{meter},{datetime.date.today() - datetime.timedelta(days)},1\n" for days in days_ago)


@case
def _():
    wrong, control = [], os.environ.get("CONTROL")
    with Cluster(1) as c:
        for table in "versioned", "viewed":
            version = ", version_column = 'v'" if table == "versioned" and not control else ""
            c.sql(f"CREATE TABLE {table} (meter INT, ts TIMESTAMP, v INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts'{version})")
            if table == "viewed" and not control:
                c.sql("CREATE MATERIALIZED VIEW history WITH (retention = 'forever') AS SELECT meter, count(*) FROM viewed GROUP BY 1")
            c.save(table, "p", 1, rows(1, 40, 1))
            c.sql(f"ALTER TABLE {table} SET (retention = '30 days')")
            assert until(lambda: c.rows(f"SELECT count(*) FROM {table}") == [[1]], 60), "nothing expired"
            c.sql(f"ALTER TABLE {table} SET (retention = '1 year')")
            count = lambda meter: c.rows(f"SELECT count(*) FROM {table} WHERE meter = {meter}")[0][0]
            status, reply = c.call("PUT", f"/v1/tables/{table}/batches/q/1", rows(2, 45, 1), content_type="text/csv")
            if count(2) != (2 if status == 200 else 0):
                wrong.append(f"{table}: {count(2)} of 2 rows count after {status} {reply}")
            for meter, days in (3, [45, 1]), (4, [45, 46]):
                (file := c.folder / f"{meter}.csv").write_text(rows(meter, *days))
                done = subprocess.run([BINARY, "load", "--url", f"http://{c.nodes['n0']['http']}", table, file], capture_output=True)
                if done.returncode == 0 and count(meter) != 2:
                    wrong.append(f"{table}: load exits with 0, and {count(meter)} of 2 rows count")
    demand(not wrong, "; ".join(wrong))
