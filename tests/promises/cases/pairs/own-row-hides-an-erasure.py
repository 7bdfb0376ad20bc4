"""P38, P20: a transaction whose snapshot has lost a meter to an erasure gets that meter's rows or an error, also after it has inserted one itself."""
import psycopg
from _pairs import await_erasures

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, erase_within_ms=1500) as c, c.pg() as connection:
        c.sql("CREATE TABLE t (meter BIGINT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        c.save("t", "p", 1, "meter,ts,wh\n7,2026-01-01,100\n8,2026-01-01,200\n")
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute("SELECT sum(wh) FROM t WHERE meter = 7").fetchall() == [(100,)]
        c.sql("DELETE FROM t WHERE meter = 7")
        await_erasures(c)
        try:
            connection.execute("INSERT INTO t VALUES (7, '2026-01-02', 1)")
            rows = connection.execute("SELECT sum(wh) FROM t WHERE meter = 7").fetchall()
        except psycopg.Error as error:
            return print(error)
        demand(rows == [(101,)], f"the transaction read 100, added 1, and then read {rows}")
