"""P19: a stream gives its snapshot's rows, and breaks off only if some of those go.

A cursor exports the newest rows, while an older batch that it does not ask for expires. CONTROL=1 saves no such batch.
"""
# Nightly: it takes longer than a few seconds.
import psycopg

from _common import CONTROL, at
from lab import Broken, Cluster, case, demand, until

BATCHES, ROWS = 40, 20_000


@case
def _():
    with Cluster(3) as c:
        c.healthy()
        for table, key in ("plain", ""), ("keyed", ", PRIMARY KEY (meter, ts)"):
            c.sql(f"CREATE TABLE {table} (meter BIGINT, ts TIMESTAMP, wh BIGINT{key}) WITH (time_column = 'ts', retention = '10 seconds')")
            for seq in range(BATCHES):
                ts = at(3600 + 60 * seq)
                c.save(table, "p", seq, "meter,ts,wh\n" + "".join(f"{meter},{ts},{seq}\n" for meter in range(ROWS)))
            if not CONTROL:
                c.save(table, "p", BATCHES, f"meter,ts,wh\n1,{at(0)},1\n")
            db = c.pg(options="-c statement_timeout=120s")
            db.execute(f"BEGIN; DECLARE newest CURSOR FOR SELECT meter, wh FROM {table} WHERE ts >= '{at(1800)}'")
            rows = db.execute("FETCH 1000 FROM newest").fetchall()
            assert until(lambda table=table: c.rows(f"SELECT count(*) FROM {table}") == [[BATCHES * ROWS]], 60), "nothing expired"
            try:
                rows += db.execute("FETCH ALL FROM newest").fetchall()
            except psycopg.Error as error:
                raise Broken(f"the export of {table} ended with {error.sqlstate}: {error}") from error
            demand(len(rows) == len(set(rows)) == BATCHES * ROWS, f"the export of {table} has {len(rows)} of {BATCHES * ROWS} rows")
