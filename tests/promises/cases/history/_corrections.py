"""Corrections of every kind, with looks back, erasures and restores, against a model in SQLite: `_corrections.py SEED SECONDS [NODES]`.

Each client has a table of its own. Rows repeat, have NULLs, and change their keys and times. Every retraction must succeed unless the
documents allow a refusal, and every look back must be right or a 410. Between rounds all nodes are killed, or all tables restored.
COPIES=N sends each row N times, and FAULTS=1 restarts and wipes workers.
"""
import collections
import concurrent.futures
import csv
import datetime
import json
import os
import random
import shutil
import sqlite3
import subprocess
import sys
import time
import traceback
import urllib.parse

import psycopg

from lab import BINARY, Broken, Cluster, case, demand, until

SEED, END, COPIES = int(sys.argv[1]), time.monotonic() + int(sys.argv[2]), int(os.environ.get("COPIES", 1))
TODAY, AGES, counts, breaks = datetime.datetime.now(datetime.UTC).date(), range(5, 120, 10), collections.Counter(), []
COLUMNS, MEASURES = "m, g, ts, v, ver, k", "count(*) n, sum(v) s, min(v) x, count(DISTINCT m) d"


def day(age):
    return f"{TODAY - datetime.timedelta(age)}"


def plain(value):
    return value[:10] if isinstance(value, str) and value[4:5] == "-" else str(value)


class Client:
    def __init__(self, c, name):
        self.c, self.t, self.r, self.log = c, name, (r := random.Random(f"{SEED}{name}")), []
        self.key = r.choice([None, None, None, None, "m, k, ts", "m, k, ts", "m, k", "m, k, g, ts", "m, k, g"])
        self.versions, self.by_row = self.key and r.random() < 0.4, self.key or r.random() < 0.3
        self.expires = r.random() < 0.5 and "ts" in (self.key or "ts")
        self.is_lasting = self.expires and r.random() < 0.7
        options = "time_column = 'ts'" + r.choice(["", ", cluster_by = 'g'", ", cluster_by = 'g'", ", cluster_by = 'm'", ", cluster_by = 'ts'", ", cluster_by = 'k'"])
        options += ", version_column = 'ver'" * bool(self.versions) + ", expiry = 'row'" * bool(self.by_row and not self.key)
        options += ", placement = 'scattered'" * ("ts" not in (self.key or "") and r.random() < 0.3)
        self.sql(f"CREATE TABLE {name} (m INT, g TEXT, ts {r.choice(['DATE', 'TIMESTAMP'])}, v INT, ver INT, k INT{f', PRIMARY KEY ({self.key})' * bool(self.key)}) WITH ({options})")
        for keys in r.sample(["m", "g", "m, g, ts"], r.randrange(3)):
            self.sql(f"CREATE MATERIALIZED VIEW {name}_{keys[-1]} AS SELECT {keys}, {MEASURES} FROM {name} GROUP BY {keys}")
        if self.is_lasting:
            self.sql(f"CREATE MATERIALIZED VIEW {name}_all WITH (retention = 'forever') AS SELECT m, g, ts, {MEASURES} FROM {name} GROUP BY 1, 2, 3")
        self.db = sqlite3.connect(":memory:", check_same_thread=False, isolation_level=None)
        rank = f"row_number() OVER (PARTITION BY {self.key} ORDER BY {'ver DESC, ' * bool(self.versions)}rowid DESC)" if self.key else "1"
        self.db.executescript(f"""CREATE TABLE saved ({COLUMNS}, batch, life); CREATE TABLE folded ({COLUMNS}); CREATE TABLE past (at, is_folded, {COLUMNS});
            CREATE INDEX past_at ON past (at); CREATE VIEW t AS SELECT * FROM (SELECT *, {rank} place FROM saved) WHERE place = 1""")
        self.bodies, self.lives, self.removed, self.fixed, self.past, self.seq, self.kept = {}, {}, set(), set(), [], 0, 120

    def sql(self, sql):
        status, body = self.c.ask(sql, f"n{self.r.randrange(3)}")
        self.log.append(f"{sql} -> {status} {body.get('snapshot') if status == 200 else body}")
        demand(status == 200, self.log[-1])

    def http(self, method, path, body=None):
        while (reply := self.c.call(method, f"/v1/tables/{self.t}/batches/{path}", body, self.r.choice(list(self.c.nodes)), "text/csv"))[0] in (0, 429, 503):
            demand(time.monotonic() < END + 90, f"{method} {path} never ends: {reply}")
            time.sleep(0.2)
        self.log.append(f"{method} {path} {(body or '').split()[1::COPIES]} -> {reply}")
        counts[f"{method} {reply[0]}"] += 1
        return reply

    def value(self, column):
        r = self.r
        if column not in (self.key or "").split(", ") and r.random() < 0.12:
            return None
        return dict(m=r.randrange(8), g=r.choice("abcd"), ts=day(r.choice([it for it in AGES if it < self.kept])), v=r.randrange(3), ver=r.randrange(3))[column]

    def constant(self, column):
        return "NULL" if (it := self.value(column)) is None else repr(it)

    def refusals(self, old):
        return [409] * (old in self.fixed) + [404] * ((self.lives[old] or "9") < day(self.kept))

    def save(self):
        r, self.seq = self.r, self.seq + 1
        batch, old = f"p{r.randrange(4)}/{self.seq}", r.choice(list(self.bodies)) if self.bodies and r.random() < 0.2 else None
        same = {it: self.value(it) for it in r.sample(["m", "g", "ts"], r.randrange(3))}
        rows = [[same.get(it, self.value(it)) for it in COLUMNS.split(", ")[:5]] for _ in range(r.choice([1, 3, 12]))]
        body = "m,g,ts,v,ver,k\n" + "".join(",".join("" if it is None else str(it) for it in [*row, k]) + "\n" for row in rows for k in range(COPIES))
        status, _ = self.http("PUT", batch + f"?replaces={old}" * bool(old), body)
        demand(status == 200 and old not in self.removed or old and status in self.refusals(old) + [409] * (old in self.removed), "a wrong status")
        if status == 200:
            self.bodies[batch], self.lives[batch] = body, max((it[2] for it in rows if it[2]), default=None)
            self.take(old)
            self.db.executemany("INSERT INTO saved VALUES (?, ?, ?, ?, ?, 0, ?, ?)", [[*it, batch, self.lives[batch]] for it in rows])

    def take(self, batch):
        self.db.execute("DELETE FROM saved WHERE batch = ?", [batch])
        self.removed |= {batch} - {None}

    def retract(self):
        status, _ = self.http("DELETE", batch := self.r.choice(list(self.bodies)))
        demand(status in [200, *self.refusals(batch)], "a wrong status")
        if status == 200:
            self.take(batch)

    def replay(self):
        batch, body = self.r.choice(list(self.bodies.items()))
        status, reply = self.http("PUT", batch, body)
        demand(reply.get("duplicate") or status == 410 and 404 in self.refusals(batch), "a replay is no duplicate")

    def where(self, has_values=True):
        r, age = self.r, self.r.choice(AGES)
        tests = [f"m = {r.randrange(8)}"] * 3 + [f"g = '{r.choice('abcd')}'"] * 3 + [f"m IN ({r.randrange(8)}, {r.randrange(8)})", f"m % 3 = {r.randrange(3)}", "g IS NULL", "m IS NULL"]
        tests += [f"ts = '{day(age)}'", f"ts < '{day(age)}'", f"ts >= '{day(age)}'", f"ts BETWEEN '{day(age + 20)}' AND '{day(age)}'", "ts IS NULL", f"(g = 'a' OR m = {r.randrange(8)})"]
        return " AND ".join(r.sample(tests + [f"v % 3 = {r.randrange(3)}", "true"] * has_values, r.choice([1, 1, 2, 3])))

    def statement(self):
        """Changes the model, and gives the statement with its count."""
        r, t, run, where = self.r, self.t, self.db.execute, self.where()
        count, key = run(f"SELECT count(*) FROM t WHERE {where}").fetchone()[0], self.key
        remove = f"DELETE FROM saved WHERE ({key}) IN (SELECT {key} FROM t WHERE {where})" if key else f"DELETE FROM saved WHERE {where}"
        merge = f"MERGE INTO {t} USING (VALUES (1)) s (one) ON {where} WHEN MATCHED THEN"
        if r.random() < 0.35:
            run(remove)
            # A deletion of every row may count as a truncation.
            self.fixed |= set(self.bodies) if where == "true" else set()
            return r.choice([f"DELETE FROM {t} WHERE {where}"] * 3 + [f"DELETE FROM {t} WHERE {where} RETURNING m", f"{merge} DELETE"]), count
        column, self.seq = r.choice(["v", "v", "g", "m", "ts"]), self.seq + 1
        if key and column in key.split(", "):
            column, new = "m", f"m + {8 * (1 + run('SELECT coalesce(max(m), 0) / 8 FROM saved').fetchone()[0])}"
        elif column == "v" or column == "ts" and self.expires and not self.by_row:
            column, new = "v", "v + 1"
        else:
            new = repr(day(5)) if (new := self.constant(column)) == "NULL" and column == "ts" and self.expires else new
        if key:
            rows = run(f"SELECT {', '.join(new if it == column else it for it in COLUMNS.split(', '))} FROM t WHERE {where}").fetchall()
            run(remove if column == "m" else "")
            self.db.executemany("INSERT INTO saved VALUES (?, ?, ?, ?, ?, ?, NULL, NULL)", rows)
        else:
            run(f"UPDATE saved SET {column} = {new} WHERE {where}")
        return r.choice([f"UPDATE {t} SET {column} = {new} WHERE {where}"] * 3 + [f"{merge} UPDATE SET {column} = {new}"]), count

    def write(self):
        r, run = self.r, self.db.execute
        run("BEGIN")
        try:
            with self.c.pg(f"n{r.randrange(3)}") as pg, pg.transaction():
                for _ in range(r.choice([1, 1, 2, 4])):
                    run("SAVEPOINT s")
                    (sql, count), is_undone = self.statement() if r.random() < 0.9 else (self.alteration(), None), r.random() < 0.1
                    self.log.append(sql + ", undone" * is_undone)
                    with pg.transaction(force_rollback=is_undone):
                        demand((got := pg.execute(sql).rowcount) == (count or 0) * COPIES or count is None, f"{got} rows were changed, not {count}")
                    run("ROLLBACK TO s" * is_undone)
                    self.check(pg)
            run("COMMIT")
            self.log.append("COMMIT")
            counts["commits"] += 1
        except psycopg.Error as error:
            run("ROLLBACK")
            self.log.append(f"failed: {error}")
            counts[f"failed {error.sqlstate} {str(error).replace(self.t, 't')[:90]}"] += 1

    def alteration(self):
        self.seq += 1
        self.fixed |= set(self.bodies) if self.key else set()
        changes = [f"ADD c{self.seq} INT", f"ADD c{self.seq} INT DEFAULT 7", f"DROP IF EXISTS c{self.r.randrange(self.seq)}"]
        return f"ALTER TABLE {self.t} " + self.r.choice(changes + [f"ALTER ver TYPE {self.r.choice(['INT', 'BIGINT'])}"] * (not self.versions))

    def alter(self):
        for sql in self.r.choice([[self.alteration()], [f"DROP TABLE {self.t}", f"UNDROP TABLE {self.t}"]]):
            self.sql(sql)

    def shorten(self):
        if self.expires and self.kept > 30:
            self.kept -= self.r.choice([10, 20])
            self.sql(f"ALTER TABLE {self.t} SET (retention = '{self.kept} days')")
            due = f"{'coalesce(ts, life)' if self.by_row else 'life'} < '{day(self.kept)}'"
            self.db.executescript(f"INSERT INTO folded SELECT {COLUMNS} FROM t WHERE {due}; DELETE FROM saved WHERE {due}")
            time.sleep(2)

    def settle(self):
        due, read = self.db.execute("SELECT count(*) FROM t").fetchone()[0] * COPIES, lambda: self.c.insist("POST", "/v1/query", {"sql": f"SELECT count(*) FROM {self.t}"})
        demand(answer := until(lambda: (it := read())["rows"] == [[due]] and it, 40 * self.expires), f"{read()['rows']} rows count, not {due}")
        if (at := answer["snapshot"]) not in self.past:
            self.past.append(at)
            self.db.execute(f"INSERT INTO past SELECT {at}, 0, {COLUMNS} FROM t UNION ALL SELECT {at}, 1, * FROM folded")
        self.log.append(f"  at {at}")

    def check(self, pg=None):
        r = self.r
        at, is_view = not pg and r.random() < 0.75 and r.choice(self.past[-r.choice([3, 8, 99]):]), self.is_lasting and r.random() < 0.4
        where, keys = self.where(not is_view), r.choice(["m", "g", "ts", "m, g"])
        sql = f"SELECT {keys}, {MEASURES} FROM @ WHERE {where} GROUP BY {keys}"
        sql = sql if is_view else r.choice([sql, sql, f"SELECT {COLUMNS} FROM @ WHERE {where} AND k = 0", f"SELECT DISTINCT {keys} FROM @ WHERE {where}", f"SELECT {MEASURES} FROM @ WHERE {where}"])
        if not is_view and r.random() < 0.4:
            one, other = f"FROM @ WHERE {where} AND k = 0", f"FROM @ WHERE {self.where()} AND k = 0"
            sql = r.choice([f"SELECT m, v {one} UNION ALL SELECT m, v {other}", f"SELECT m, v {one} AND g IN (SELECT g {other})", f"SELECT m, v {one} AND v >= (SELECT max(v) {other})",
                            f"SELECT a.m, count(b.v) FROM (SELECT * {one}) a LEFT JOIN (SELECT * {other}) b ON a.m = b.m GROUP BY 1", f"SELECT m, sum(v) OVER (PARTITION BY m) {one}",
                            f"SELECT count(*) {one} GROUP BY {keys} ORDER BY 1 DESC LIMIT 2", f"SELECT min(ts), max(ts), count(DISTINCT g) FROM @ WHERE {where}"])
        source = f"(SELECT * FROM past WHERE at = {at} AND is_folded <= {int(is_view)})" if at else f"(SELECT {COLUMNS} FROM t{' UNION ALL SELECT * FROM folded' * is_view})"
        due = self.db.execute(sql.replace("@", source).replace(") n", f") * {COPIES}").replace(") s", f") * {COPIES}")).fetchall()
        sql = sql.replace("@", f"{self.t}_all").replace(MEASURES, "merged(n), merged(s), merged(x), merged(d)") if is_view else sql.replace("@", self.t)
        status, body = (200, {"rows": pg.execute(sql).fetchall()}) if pg else self.c.ask(sql, f"n{r.randrange(3)}", **{"as_of": at} if at else {})
        counts[f"{'past' if at else 'present'} {status}"] += 1
        demand(status in (200, 503) or at and status == 410, f"{sql} at {at}: {status} {body}")
        got, due = (sorted([plain(str(it)) for it in row] for row in rows) for rows in (body.get("rows", []), due))
        demand(status != 200 or got == due, f"{sql} at {at} gives {got}, not {due}")

    def fetch(self):
        at, rows = self.r.choice(self.past[-4:]), []
        status, lines = self.c.call("GET", f"/v1/tables/{self.t}/batches?snapshot={at}")
        for it in [] if status != 200 else [lines] if isinstance(lines, dict) else map(json.loads, lines.splitlines()):
            (connection := self.c.connection("n1", 35)).request("GET", f"/v1/tables/{self.t}/batches/{urllib.parse.quote(it['producer'])}/{it['seq']}?snapshot={at}", headers={"Accept": "text/csv"})
            if (status := (reply := connection.getresponse()).status) != 200:
                break
            rows += [tuple(plain(it or None) for it in row[:6]) for row in csv.reader(reply.read().decode().splitlines()) if row[5] == "0"]
        counts[f"fetch {status}"] += 1
        demand(status in (0, 200, 410, 503), f"a listing or fetch at {at} gets {status}")
        got, due = collections.Counter(rows), collections.Counter(tuple(map(plain, it)) for it in self.db.execute(f"SELECT {COLUMNS} FROM past WHERE at = {at} AND NOT is_folded"))
        demand(status != 200 or (due <= got if self.key else due == got), f"the batches of {at} lack {due - got} and add {got - due}")

    def round(self):
        steps = [self.save] * 8 + [self.write] * 6 + [self.retract] * 2 + [self.replay, self.alter, self.shorten, self.fetch, self.fetch]
        try:
            for step in [self.settle] + [self.save] * 5 * (not self.bodies) + self.r.choices(steps, k=18):
                if time.monotonic() < END:
                    step()
                    self.settle()
                    [self.check() for _ in range(10)]
            return self
        except Exception as error:
            breaks.append(f"{self.t}: {error}")
            print("\n".join(f"{self.t}: {it}" for it in self.log), f"\nBREAK {breaks[-1]}", "" if isinstance(error, Broken) else traceback.format_exc())
            self.c.ask(f"DROP TABLE IF EXISTS {self.t} PURGE")


def command(c, *words):
    done = subprocess.run([BINARY, *words, c.folder / "backup", "--url", f"http://{c.nodes['n0']['http']}"], capture_output=True, text=True)
    demand(not done.returncode, done.stderr)


def restore(c, clients):
    command(c, "backup", "--to")
    for it in clients:
        it.sql(f"DROP TABLE {it.t} PURGE")
        it.past = []
    command(c, "restore", "--from")
    counts["restores"] += 1


@case
def _():
    r, clients, made = random.Random(SEED), [], 0
    with Cluster(int((sys.argv[3:] or [6])[0]), erase_within_ms=[2000, 8000, 86_400_000][SEED % 3], epoch_batches=4, detailed_batches=[4_000_000_000, 8][SEED % 2]) as c, concurrent.futures.ThreadPoolExecutor(8) as pool:
        while time.monotonic() < END:
            clients += [Client(c, f"t{(made := made + 1)}") for _ in range(8 - len(clients))]
            rounds = [pool.submit(it.round) for it in clients]
            time.sleep(r.uniform(0, 8))
            command(c, "backup", "--to")
            while os.environ.get("FAULTS") and not all(it.done() for it in rounds) and c.healthy():
                c.kill(node := r.choice(list(c.nodes)[3:]))
                if r.random() < 0.5:
                    c.wipe(node)
                time.sleep(r.uniform(0, 4))
                c.start(node)
                counts["faults"] += 1
            clients = [client for it in rounds if (client := it.result())]
            [it.sql(f"DROP TABLE {it.t} PURGE") for it in clients[:2]]
            clients = clients[2:]
            if r.random() < 0.5:
                restore(c, clients)
            else:
                c.kill(*c.nodes)
                [shutil.rmtree(c.data(it) / "manifests", ignore_errors=True) for it in c.nodes if SEED % 4 == 2]
                c.start(*c.nodes)
                demand(c.healthy(), "the cluster is not healthy after a restart")
        print(dict(sorted(counts.items())), *{it[:300] for node in c.nodes for it in c.log(node).splitlines() if "hides a bug" in it}, sep="\n")
        demand(not breaks and not c.panics(), f"{len(breaks)} clients: {breaks[:1]}")
