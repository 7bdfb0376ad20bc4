"""P20: after one customer is erased from a keyed table, the earlier bill of another is answered, however the DELETE picked its row.

CONTROL=1 deletes nobody.
"""
from _looks import CONTROL, await_erasures

from lab import Cluster, case, demand

PICKS = {"by_key": "meter = 4", "by_name": "name = 'Dan'", "by_query": "meter IN (SELECT max(meter) FROM readings)"}
JOINS = ["JOIN {} c USING (meter)", "LEFT JOIN {} c ON c.meter = r.meter"]
BILL = "SELECT c.name, sum(r.wh * p.price) FROM readings r {} JOIN prices p ON p.plan = c.plan WHERE {} GROUP BY 1 ORDER BY 1"


@case
def _():
    with Cluster(3, erase_within_ms=6000) as c:
        c.sql("CREATE TABLE readings (meter BIGINT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.sql("INSERT INTO readings SELECT meter, TIMESTAMP '2026-01-05' + hour * interval '1 hour', meter FROM generate_series(1, 4) AS meter, generate_series(0, 72) AS hour")
        c.sql("CREATE TABLE prices (plan TEXT PRIMARY KEY, price INT)")
        c.sql("INSERT INTO prices VALUES ('flat', 25), ('night', 10)")
        for table in PICKS:
            c.sql(f"CREATE TABLE {table} (meter BIGINT PRIMARY KEY, name TEXT, plan TEXT)")
            snapshot = c.sql(f"INSERT INTO {table} VALUES (1, 'Ada', 'flat'), (2, 'Ben', 'night'), (3, 'Cleo', 'night'), (4, 'Dan', 'flat')")["snapshot"]
        wheres = ["r.meter = 1", "c.meter = 1", "r.meter IN (1, 2)", "r.meter = 4", "r.meter IN (1, 4)"]
        bills = {(sql := BILL.format(join.format(table), where), where): c.rows(sql) for table in PICKS for join in JOINS for where in wheres}
        for table, pick in {} if CONTROL else PICKS.items():
            c.sql(f"DELETE FROM {table} WHERE {pick}")
        await_erasures(c)
        for (sql, where), rows in bills.items():
            status, answer = c.ask(sql, as_of=snapshot)
            demand(answer.get("rows") == rows or status == 410 and "4" in where, f"{sql} gave {rows}, and gets {status} {answer}")
