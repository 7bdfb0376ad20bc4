"""P21, P45: random changes to schemas, columns, defaults, checks and views, with writes between them, leave what PostgreSQL has.

A statement must fail in both or in neither, unless it is refused here as unsupported. SEED and ROUNDS choose the histories.
"""
# Nightly: it takes longer than a few seconds.
import collections
import os
import random
import re

from differ import answer, plain, postgres
from lab import Cluster, case, demand

PARTS = {
    "table": ["t", "t", "t", "u", "s.t", "public.t", "tallyfold.s.u"],
    "view": ["v", "v", "s.v", "w"],
    "column": ["a", "b", "c", "d"],
    "number": ["0", "1", "2", "-3", "40", "NULL"],
    "value": ["<number>", "<number>", "DEFAULT"],
    "type": ["INT", "BIGINT", "DECIMAL(8,2)", "NUMERIC"],
    "rule": ["", "", "", "DEFAULT <number>", "NOT NULL DEFAULT 1 + 1", "DEFAULT (extract(year FROM now()) / 2000)::int"],
    "condition": ["<column> {>|<|<>|=} <number>", "<column> + <column> < 41", "<column> IN (0, 1, 2)", "<column> IS NOT NULL", "h < '12:00'", "f <> 'x'"],
    "columns": ["k INT {|PRIMARY KEY}, a <type> <rule>, b <type> {|NOT NULL|CHECK (b <> 0)}, c <type> <rule>, h TIME DEFAULT '6:30', f TEXT DEFAULT 'x' || 'y'"],
    "returning": ["", " RETURNING *", " RETURNING <column>, h"],
    "statement": [
        "CREATE {||TEMP} TABLE <table> (<columns>)", "CREATE {|TEMP} TABLE <table> AS SELECT * FROM {<table>|<view>}",
        "CREATE TABLE <table> (LIKE <table>{| INCLUDING DEFAULTS})", "DROP TABLE <table>{| CASCADE}", "ALTER TABLE <table> RENAME TO {t|u}",
        "CREATE {||TEMP} VIEW <view> AS SELECT {*|k, <column>|k} FROM {<table>|<table>|<view>}", "ALTER VIEW <view> RENAME TO {v|w}", "DROP VIEW <view>{| CASCADE}",
        "SET search_path = {s, public|public, s|public|s}", "{CREATE SCHEMA s|CREATE SCHEMA IF NOT EXISTS s|DROP SCHEMA s|DROP SCHEMA s CASCADE|DISCARD TEMP}",
        "ALTER TABLE <table> ADD <column> <type> <rule>", "ALTER TABLE <table> ADD <column> <type> <rule>, DROP <column>",
        "ALTER TABLE <table> DROP COLUMN {|IF EXISTS} <column>{| CASCADE}", "ALTER TABLE <table> RENAME <column> TO <column>",
        "ALTER TABLE <table> ALTER <column> TYPE <type>{| USING <column> + 1}",
        "ALTER TABLE <table> ALTER <column> {SET DEFAULT <number>|DROP DEFAULT|SET NOT NULL|DROP NOT NULL}",
        "ALTER TABLE <table> ADD CONSTRAINT {one|two} CHECK (<condition>)", "ALTER TABLE <table> DROP CONSTRAINT {one|two|t_b_check}",
        "COMMENT ON {TABLE <table>|VIEW <view>|COLUMN <table>.k} IS {'it''s'|$$a$$|NULL}",
        *["INSERT INTO <table> (k, <column>, b) VALUES (<key>, <value>, <value>), (<key>, <value>, 2)<returning>"] * 3,
        *["INSERT INTO <table> VALUES (<key>, <value>, <value>)<returning>"] * 3,
        "INSERT INTO <table> (k, b, h, f) VALUES (<key>, 1, {'7:05'|'23:00:01.50'|DEFAULT|TIME '12:00'|'25:00'}, {'x'|'y  '|'xy'})<returning>",
        "INSERT INTO <table> (k, b) SELECT k + <key>, 2 FROM <table> WHERE k < 9",
        "INSERT INTO <table> AS o (k, b) VALUES (<key>, 1) ON CONFLICT (k) DO UPDATE SET <column> = <value> WHERE o.h <= excluded.h<returning>",
        *["UPDATE <table> SET <column> = <value> WHERE <condition><returning>"] * 2, "DELETE FROM <table> WHERE <condition><returning>",
        "MERGE INTO <table> o USING (SELECT <key> AS n) x ON o.k = n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (k, b) VALUES (n, 2)",
    ],
    "key": [str(key) for key in range(30)],
}
LISTED = """SELECT c.oid::regclass::text, obj_description(c.oid, 'pg_class'), col_description(c.oid, 1) FROM pg_class c
    JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'v') AND (nspname IN ('public', 's') OR n.oid = pg_my_temp_schema())"""


def written(rng, text):
    while "{" in text or re.search(r"<\w+>", text):
        text = re.sub(r"\{([^{}]*)\}", lambda it: rng.choice(it[1].split("|")), text)
        text = re.sub(r"<(\w+)>", lambda it: rng.choice(PARTS[it[1]]), text)
    return text


def in_order(rows):
    return "an error" if isinstance(rows, Exception) else sorted(plain(rows), key=repr)


def contents(connection):
    found = {}
    for name, *comments in connection.execute(LISTED).fetchall():
        cursor = connection.execute(f"SELECT * FROM {name}")
        found[name] = comments, [column.name for column in cursor.description], in_order(cursor.fetchall())
    return found


def history(rng, theirs, ours, outcomes):
    done = []
    start = ["CREATE SCHEMA s", "CREATE TABLE t (<columns>)", "CREATE TABLE s.t (<columns>)"]
    for form in start + [rng.choice(["<statement>"] * 4 + ["<statement>; <statement>; <statement>"]) for _ in range(40)]:
        sql = written(rng, form)
        given = answer(ours, sql)
        if isinstance(given, Exception) and given.sqlstate == "0A000":
            outcomes["refused"] += 1
            continue
        right = answer(theirs, sql)
        demand(in_order(given) == in_order(right) and getattr(given, "sqlstate", "") != "XX000", f"{given!r} where PostgreSQL gives {right!r}, after {'; '.join([*done, sql])}")
        outcomes["fail in both" if isinstance(given, Exception) else "work"] += 1
        if not isinstance(given, Exception):
            done.append(sql)
            left, due = contents(ours), contents(theirs)
            demand(left == due, f"{left} where PostgreSQL has {due}, after {'; '.join(done)}")
    for connection in theirs, ours:
        connection.execute("DISCARD TEMP; RESET search_path; DROP SCHEMA IF EXISTS s CASCADE; DROP TABLE IF EXISTS t, u CASCADE")


@case
def main():
    rng, outcomes = random.Random(int(os.environ.get("SEED", 1))), collections.Counter()
    with postgres() as server, Cluster(3) as cluster:
        server.execute("CREATE DATABASE tallyfold")
        theirs = server.connect(host=server.info.host, user="postgres", dbname="tallyfold", autocommit=True, prepare_threshold=None)
        for _ in range(int(os.environ.get("ROUNDS", 6))):
            history(rng, theirs, cluster.pg(prepare_threshold=None), outcomes)
    print(dict(outcomes))
