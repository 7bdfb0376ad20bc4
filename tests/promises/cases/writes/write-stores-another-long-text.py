"""P37, P21: a write that reads its transaction's texts of over 64 KiB stores what it would if they were short.

CONTROL=1 makes them shorter.
"""
import itertools

import psycopg
from _writes import CONTROL

from lab import Cluster, case, demand

LONG = 60_000 if CONTROL else 70_000
WRITES = [
    "INSERT INTO u SELECT id + 10, 0, body FROM t WHERE id = 3",
    "INSERT INTO u SELECT row_number() OVER (ORDER BY body, id) + 10, id, body FROM t",
    "INSERT INTO u SELECT min(id) + 10, count(*), body FROM t GROUP BY body",
    "INSERT INTO t SELECT a.id + 10, b.id, b.body FROM t a JOIN t b ON a.body = b.body AND a.id < b.id",
    "INSERT INTO u SELECT id, 0, body FROM t ON CONFLICT (id) DO UPDATE SET body = excluded.body WHERE u.body < excluded.body",
    "DROP TABLE u; CREATE TABLE u AS SELECT id, 0 AS kind, body FROM t ORDER BY body DESC LIMIT 2",
    "UPDATE t SET kind = 7 WHERE body IN (SELECT body FROM u)",
    "UPDATE t SET body = other.body FROM t other WHERE other.id = t.id + 1",
    "UPDATE u SET body = (SELECT max(body) FROM t)",
    "UPDATE u SET body = (SELECT min(body) FROM t WHERE t.id = u.id)",
    "DELETE FROM t USING u WHERE t.body = u.body",
    "MERGE INTO u USING t ON t.id = u.id WHEN MATCHED AND t.body <> u.body THEN UPDATE SET body = t.body "
    "WHEN NOT MATCHED THEN INSERT VALUES (t.id, 0, t.body)",
    "ALTER TABLE t ALTER kind TYPE BIGINT USING id; INSERT INTO u SELECT id + 10, kind, body FROM t",
]


def outcome(db, key, length, write):
    text = f"repeat('x', {length})"
    db.execute(f"CREATE TABLE t (id INT {key}, kind INT, body TEXT); CREATE TABLE u (id INT PRIMARY KEY, kind INT, body TEXT)")
    db.execute(f"INSERT INTO t VALUES (1, 0, {text} || ' anna'); INSERT INTO u VALUES (2, 0, {text} || ' 1')")
    try:
        db.execute(f"INSERT INTO t VALUES (2, 0, {text} || ' anna'), (3, 0, {text} || 'y 0'), (4, 0, {text} || 'z 1'); "
                   f"INSERT INTO u VALUES (3, 0, {text} || ' anna'); {write}")
        return [db.execute(f"SELECT id, kind, replace(body, {text}, '…') FROM {it} ORDER BY 1").fetchall() for it in "tu"]
    except psycopg.InternalError as error:
        return error
    finally:
        db.execute("DROP TABLE t, u PURGE")


@case
def _():
    with Cluster(1) as c:
        db, faults = c.pg(), []
        for key, write in itertools.product(["", "PRIMARY KEY"], WRITES):
            due, stored = (outcome(db, key, length, write) for length in (5, LONG))
            if stored != due:
                faults.append(f"{write} leaves {str(stored)[:300]}")
        demand(not faults, "; ".join(faults))
