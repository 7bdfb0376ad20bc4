"""P21: a column that CREATE TABLE AS has made of wall-clock times keeps them through every write, in any zone. CONTROL=1 stays in UTC."""
import os

from lab import Cluster, case, demand

SKIPPED = "2026-03-08 02:30:00"


@case
def _():
    with Cluster(1) as c, c.pg() as db:
        db.execute(f"CREATE TABLE t (PRIMARY KEY (k)) AS SELECT 1 AS k, TIMESTAMP '{SKIPPED}' AS shown")
        db.execute(f"SET TIME ZONE '{'UTC' if os.environ.get('CONTROL') else 'America/New_York'}'")
        db.execute(f"INSERT INTO t VALUES (2, '{SKIPPED}')")
        db.execute("INSERT INTO t SELECT 3, shown FROM t WHERE k = 1")
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(f"4\t{SKIPPED}\n")
        c.save("t", "p", 1, f"k,shown\n5,{SKIPPED}\n")
        db.execute(f"UPDATE t SET k = 6 WHERE k = 5 AND shown = '{SKIPPED}'")
        returned = db.execute(f"INSERT INTO t VALUES (1, '{SKIPPED}') ON CONFLICT (k) DO UPDATE SET shown = excluded.shown RETURNING shown::text").fetchall()
        db.execute("CREATE TABLE copied (LIKE t)")
        db.execute("INSERT INTO copied SELECT * FROM t")
        db.execute("ALTER TABLE t ALTER shown TYPE TEXT")
        times = returned + db.execute("SELECT shown FROM t UNION ALL SELECT shown::text FROM copied").fetchall()
        demand([it[:19] for it, in times] == [SKIPPED] * 11, f"{SKIPPED} has become {times}")
