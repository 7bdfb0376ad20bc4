"""A random walk of writes, retentions, alterations, restores and looks back, against a model: `_walk.py SEED SECONDS [NODES [REGIONS]]`.

Each of eight clients has a table of its own with three lasting views. Rows are 5, 15, … days old and retentions are multiples of ten days,
so the model knows which rows have expired. FAULTS=1 restarts and wipes workers meanwhile, COPIES=N sends each row N times,
and RESTORE=1 has one client, which also restores its table and destroys all manifests. FROM=BINARY begins the first tables on an earlier release.
"""
import collections
import concurrent.futures
import datetime
import os
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback

import psycopg

import lab
from lab import BINARY, Broken, Cluster, case, demand, until

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
END, TODAY, counts, breaks = time.monotonic() + SECONDS, datetime.datetime.now(datetime.UTC).date(), collections.Counter(), []
Row = collections.namedtuple("Row", "m g age v ver batch life")
AGES, COPIES, RESTORE = range(5, 200, 10), int(os.environ.get("COPIES", 1)), bool(os.environ.get("RESTORE"))
MEASURES = "count(*) n, sum(v) s, max(v) x, count(DISTINCT m) d"


def day(age):
    return TODAY - datetime.timedelta(age)


class Walk:
    def __init__(self, c, name):
        self.c, self.t, self.r, self.log = c, name, (r := random.Random(f"{SEED}{name}")), []
        self.kind = r.choice(["batch", "batch", "row", "key", "key", "versions"])
        self.is_keyed, self.has_nulls = self.kind in ("key", "versions"), self.kind in ("batch", "row") and r.random() < 0.5
        self.rows, self.past, self.bodies, self.seq, self.kept, self.removes = [], [], {}, 0, 1000, r.random() < 0.85
        options = "time_column = 'ts'" + ", cluster_by = 'g'" * r.randrange(2) + {"row": ", expiry = 'row'", "versions": ", version_column = 'ver'"}.get(self.kind, "")
        options += ", retention = '1000 days'" * r.randrange(2)
        self.sql(f"CREATE TABLE {name} (m INT, g INT, ts {r.choice(['TIMESTAMP', 'TIMESTAMP', 'TIMESTAMP' if self.has_nulls else 'DATE'])}, v INT, ver INT, k INT{', PRIMARY KEY (m, k, ts)' * self.is_keyed}) WITH ({options})")
        self.folded, self.view_kept, self.is_restored = {}, 1000, False
        self.sql(f"CREATE MATERIALIZED VIEW {name}_plain AS SELECT g, date_trunc('day', ts) AS day, {MEASURES} FROM {name} GROUP BY 1, 2")
        [self.view() for _ in range(r.choice([1, 3]))]

    def sql(self, sql, allowed=()):
        status, body = self.c.ask(sql, f"n{self.r.randrange(3)}")
        self.log.append(f"{sql} -> {status} {body.get('snapshot') if status == 200 else body}")
        counts[f"{sql.split()[0]} {status}"] += 1
        assert status == 200 or status in allowed, self.log[-1]
        return body if status == 200 else None

    def view(self):
        if free := sorted({"days", "all", "short"} - set(self.folded)):
            name = self.r.choice(free)
            keys, kept = "g" if name == "all" else "g, date_trunc('day', ts) AS day", "1000 days" if name == "short" else "forever"
            self.sql(f"CREATE MATERIALIZED VIEW {self.t}_{name} WITH (retention = '{kept}') AS SELECT {keys}, {MEASURES} FROM {self.t} GROUP BY 1{', 2' * (name != 'all')}")
            self.folded[name] = []

    def counting(self):
        return list({(it.m, it.age): it for it in sorted(self.rows, key=lambda it: it.ver)}.values()) if self.is_keyed else self.rows[:]

    def fresh(self, batch, is_young=False):
        r = self.r
        ages = [it for it in AGES if it < self.kept + (0 if is_young else 15)]
        ages = r.choices(r.choice([ages, ages[-3:]]), k=r.choice([1, 1, 2, 4])) + [None] * (self.has_nulls and r.random() < 0.4)
        keys = sorted({(r.randrange(30), r.choice(ages)) for _ in range(r.choice([1, 4, 20]))}, key=str)
        life = min((age for _, age in keys if age), default=0)
        return [Row(m, r.randrange(3), age, r.randrange(10**6), r.randrange(3) * (self.kind == "versions"), batch, life) for m, age in keys]

    def save(self):
        self.seq += 1
        batch, r = f"p{self.r.randrange(4)}/{self.seq}", self.r
        old = r.choice(list(self.bodies)) if self.may_retract() and self.removes and r.random() < 0.15 else None
        rows = self.fresh(batch)
        body = "m,g,ts,v,ver,k\n" + "".join(f"{it.m},{it.g},{day(it.age) if it.age else ''},{it.v},{it.ver},{k}\n" for it in rows for k in range(COPIES))
        status, reply = self.http("PUT", batch + f"?replaces={old}" * bool(old), body, [tuple(it[:5]) for it in rows])
        if status == 200:
            self.bodies[batch] = body
            rows = sorted(rows, key=lambda it: -(it.age or 0))[reply.get("expired_rows", 0) // COPIES:]
            self.rows = [it for it in self.rows if not old or it.batch != old] + rows

    def http(self, method, path, body=None, note=""):
        while (reply := self.c.call(method, f"/v1/tables/{self.t}/batches/{path}", body, self.r.choice(list(self.c.nodes)), "text/csv"))[0] in (0, 429, 503, 504):
            time.sleep(0.2)
        self.log.append(f"{method} {path} {note} -> {reply}")
        counts[f"{method} batch {reply[0]}"] += 1
        assert reply[0] < 500, reply
        return reply

    def replay(self):
        if self.bodies:
            status, reply = self.http("PUT", *self.r.choice(list(self.bodies.items())))
            demand(status in (400, 410) or reply.get("duplicate"), "a replay is no duplicate")

    def may_retract(self):
        """A restore is known to forget which batches were updated."""
        return self.bodies and (self.is_keyed or not self.is_restored)

    def retract(self):
        # An earlier snapshot is that of a repeat, or shows review/retraction-after-a-whole-update-is-void.
        if self.may_retract() and self.http("DELETE", batch := self.r.choice(list(self.bodies)))[1].get("snapshot", 0) > self.past[-1][0]:
            self.rows = [it for it in self.rows if it.batch != batch]

    def where(self, time="ts", columns="mgv"):
        r, low = self.r, self.r.choice(AGES)
        high, g, m = low + r.choice([0, 10, 50]), r.randrange(3), r.randrange(30)
        tests = [("true", lambda it: True), (f"g = {g}", lambda it: it.g == g)]
        tests += [(f"m = {m}", lambda it: it.m == m), (f"v % 3 = {g}", lambda it: it.v % 3 == g), (f"m % 3 = {g}", lambda it: it.m % 3 == g)] * ("m" in columns)
        tests += [(f"{time} BETWEEN '{day(high)}' AND '{day(low)}'", lambda it: it.age and low <= it.age <= high), (f"{time} >= '{day(low)}'", lambda it: it.age and it.age <= low),
                  (f"{time} < '{day(low)}'", lambda it: it.age and it.age > low), (f"({time} IS NULL OR {time} > '{day(low)}')", lambda it: not it.age or it.age < low)] * bool(time)
        tests += [(f"{time} IS NULL", lambda it: not it.age)] * bool(time and self.has_nulls)
        tests = r.sample(tests, r.choice([1, 1, 2]))
        return " AND ".join(it[0] for it in tests), lambda row: all(it[1](row) for it in tests)

    def statement(self):
        """Changes the model, and gives the statement with its count."""
        (where, test), verb = self.where(), self.r.choice(["insert", "update", "update", "move", "delete"])
        found = [it for it in self.counting() if test(it)]
        if verb == "insert":
            taken = {(it.m, it.age) for it in self.rows if self.is_keyed}
            rows = self.fresh(None, True)
            rows = [it._replace(age=rows[0].age or 5, life=rows[0].age or 5) for it in rows[:1]] if not self.is_keyed else rows
            values = ", ".join(f"({it.m}, {it.g}, DATE '{day(it.age)}', {it.v}, {it.ver})" for it in rows)
            self.rows += (new := [it._replace(life=-1) for it in rows if (it.m, it.age) not in taken])
            return f"INSERT INTO {self.t} (m, g, ts, v, ver, k) SELECT * FROM (VALUES {values}) v, generate_series(0, {COPIES - 1})" + " ON CONFLICT DO NOTHING" * self.is_keyed, len(new)
        if verb == "delete":
            found = [it for it in found if it.m < 15 or where == "true"]
            keys = {(it.m, it.age) for it in found}
            self.rows = [it for it in self.rows if ((it.m, it.age) not in keys if self.is_keyed else it not in found)]
            return f"DELETE FROM {self.t} WHERE {where}" + " AND m < 15" * (where != "true"), len(found)
        changed = [it._replace(v=it.v + 1, g=(it.g + (verb == "move")) % 3, batch=None if self.is_keyed else it.batch) for it in found]
        self.rows = [it for it in self.rows if self.is_keyed or not test(it)] + changed
        return f"UPDATE {self.t} SET v = v + 1{', g = (g + 1) % 3' * (verb == 'move')} WHERE {where}", len(found)

    def write(self):
        """A transaction, before whose commit a rival may take a step."""
        r, before, seen = self.r, self.rows[:], self.counting()
        committed = before
        try:
            with self.c.pg(f"n{r.randrange(3)}") as pg, pg.transaction():
                for _ in range(r.choice([1, 1, 3])):
                    rows, (sql, count), is_undone = self.rows[:], self.statement(), r.random() < 0.15
                    self.log.append(sql + ", undone" * is_undone)
                    with pg.transaction(force_rollback=is_undone):
                        demand((got := pg.execute(sql).rowcount) == count * COPIES, f"{got} rows were changed, not {count}")
                    self.rows = rows if is_undone else self.rows
                    self.check(pg)
                life = min((it.age for it in self.rows if it.life == -1), default=0)
                removed = [it for it in before if it not in self.rows]
                added = [it._replace(life=life) if it.life == -1 else it for it in (self.counting() if self.is_keyed else self.rows) if it not in before]
                self.rows = before[:]
                if r.random() < 0.6:
                    self.log.append("a rival:")
                    r.choice([self.save, self.save, self.retention, self.retention, self.retract, self.write, self.view, self.alter, self.view_delete])()
                    time.sleep(r.choice([1.5, 1.5, 6]))
                    self.settle()
                committed, key = self.rows, lambda it: (it.m, it.age)
                if self.is_keyed:
                    changed = {key(it) for it in set(seen) ^ set(self.counting())} & set(map(key, removed + added))
                    self.rows = [it for it in committed if key(it) not in set(map(key, removed))] + added
                else:
                    is_needed = lambda old: any(key(it) == key(old) and 0 < it.v - old.v < 4 for it in added) or any(old in it for it in self.folded.values())
                    changed = [it for it in removed if it not in committed and is_needed(it)]
                    self.rows = [it for it in committed if it not in removed] + added
                if not changed and r.random() < 0.3:
                    self.check(pg)
            self.log.append("COMMIT")
            demand(not changed, f"a commit has passed over the change of {changed}")
            counts["commits"] += 1
        except psycopg.Error as error:
            self.rows = committed
            self.log.append(f"failed: {error}")
            counts[f"failed {error.sqlstate} {str(error).replace(self.t, 't')[:60]}"] += 1

    def retention(self):
        self.kept = max(20, min(self.kept, 200) + self.r.choice([-10, -10, -20, -30, 20, 40]))
        self.sql(f"ALTER TABLE {self.t} SET (retention = '{self.kept} days')")

    def view_retention(self):
        kept = max(20, min(self.view_kept, 210) + self.r.choice([-10, -20, 20]))
        if "short" in self.folded and self.sql(f"ALTER MATERIALIZED VIEW {self.t}_short SET (retention = '{kept} days')", [409]):
            self.view_kept = kept

    def view_delete(self):
        name = self.r.choice(list(self.folded))
        where, test = self.where(None if name == "all" else "day", "g")
        self.sql(f"DELETE FROM {self.t}_{name} WHERE {where}")
        self.folded[name] = [it for it in self.folded[name] if not test(it)]

    def alter(self):
        self.seq += 1
        t, view = self.t, f"{self.t}_{self.r.choice(list(self.folded))}"
        for sql in self.r.choice([[f"ALTER TABLE {t} ADD COLUMN c{self.seq} INT"], [f"DROP TABLE {t}", f"UNDROP TABLE {t}"], [f"DROP MATERIALIZED VIEW {view}", f"UNDROP MATERIALIZED VIEW {view}"],
                                  [f"ALTER TABLE {t} ADD COLUMN c{self.seq} INT DEFAULT 7"], [f"ALTER TABLE {t} ALTER COLUMN ver TYPE {self.r.choice(['INT', 'BIGINT'])}"]]):
            self.sql(sql, [400, 409])

    def restore(self):
        def run(*words):
            done = subprocess.run([BINARY, *words, self.c.folder / "backup", "--url", f"http://{self.c.nodes['n0']['http']}"], capture_output=True, text=True)
            self.log.append(f"{words[0]} -> {done.returncode}")
            demand(not done.returncode, done.stderr)
        run("backup", "--to")
        self.sql(f"DROP TABLE {self.t} PURGE")
        run("restore", "--from")
        self.past, self.is_restored = [], True

    def lose_manifests(self):
        assert self.c.healthy()
        self.c.kill(*self.c.nodes)
        [shutil.rmtree(self.c.data(it) / "manifests", ignore_errors=True) for it in self.c.nodes]
        self.c.start(*self.c.nodes)
        self.log.append("manifests are lost")
        demand(self.c.healthy(), f"not healthy: {self.c.state()['problems']}")

    def sources(self):
        rows = self.counting()
        return {"": rows} | {name: rows + folded for name, folded in self.folded.items()}

    def settle(self):
        is_due = lambda it: (it.life if self.kind == "batch" else it.age or it.life) > self.kept
        for name in self.folded:
            self.folded[name] += filter(is_due, self.counting())
        self.rows = [it for it in self.rows if not is_due(it)]
        if "short" in self.folded:
            self.folded["short"] = [it for it in self.folded["short"] if it.age and it.age < self.view_kept]
        for name, rows in self.sources().items():
            sql = f"SELECT coalesce(sum(n), 0) FROM {self.t}_{name}" if name else f"SELECT count(*) FROM {self.t}"
            sql, due = (sql + " WHERE day IS NOT NULL", sum(bool(it.age) for it in rows)) if name == "short" else (sql, len(rows))
            read = lambda: int(self.c.insist("POST", "/v1/query", {"sql": sql})["rows"][0][0])
            demand(until(lambda: read() == due * COPIES, 45), f"{sql} gives {read()}, not {due * COPIES}")
        self.past.append((self.c.sql(f"SELECT count(*) FROM {self.t}")["snapshot"], self.sources()))
        self.log.append(f"  at {self.past[-1][0]}")

    def check(self, pg=None):
        r = self.r
        is_past = not pg and r.random() < 0.6
        snapshot, sources = r.choice(self.past[-r.choice([3, 8, 99]):]) if is_past else (None, self.sources())
        name = r.choice(list(sources))
        where, test = self.where({"": "ts", "all": None}.get(name, "day"), "g" if name else "mgv")
        where += " AND day IS NOT NULL" * (name == "short")
        sql = f"SELECT g, {'merged(n), merged(s), merged(x), merged(d)' if name else MEASURES} FROM {self.t}{'_' * bool(name)}{name} WHERE {where} GROUP BY 1 ORDER BY 1"
        status, body = (200, {"rows": pg.execute(sql).fetchall()}) if pg else self.c.ask(sql, f"n{r.randrange(3)}", **{"as_of": snapshot} if is_past else {})
        counts[f"{'past' if is_past else 'present'} {name} {status}"] += 1
        demand(status in (200, 503) or is_past and status == 410, f"{sql} at {is_past and snapshot}: {status} {body}")
        rows = [it for it in sources[name] if test(it) and (it.age or name != "short")]
        groups = [(g, [it for it in rows if it.g == g]) for g in range(3)]
        due = [[g, len(own) * COPIES, sum(it.v for it in own) * COPIES, max(it.v for it in own), len({it.m for it in own})] for g, own in groups if own]
        demand(status != 200 or [list(map(int, it)) for it in body["rows"]] == due, f"{sql} at {is_past and snapshot} gives {body.get('rows')}, not {due}")

    def run(self):
        steps = [self.save] * 6 + [self.retention] * 4 + [self.replay, self.view, self.alter, self.view_retention]
        steps += ([self.write] * 8 + [self.retract] * 2 + [self.view_delete]) * self.removes
        steps += [self.restore, self.restore, self.restore, self.lose_manifests] * RESTORE
        for step in [self.save] * 6 + self.r.choices(steps, k=45):
            if time.monotonic() < END:
                step()
                if step in (self.retention, self.view_retention):
                    time.sleep(1.5)
                self.settle()
                [self.check() for _ in range(10)]
        self.sql(f"DROP TABLE {self.t} PURGE")


def begun(c, number):
    walk = Walk(c, f"t{number}x0")
    for step in [walk.save] * 8 + [walk.retention] * 2 + [walk.save] * 4:
        step()
        time.sleep(1.5 * (step == walk.retention))
        walk.settle()
    return walk


def client(c, number, first):
    for nth in range(1000):
        if time.monotonic() < END:
            walk = Walk(c, f"t{number}x{nth}") if nth or not first else first
            try:
                walk.run()
            except Exception as error:
                breaks.append(f"{walk.t} ({walk.kind}): {error}")
                print("\n".join(f"{walk.t}: {it}" for it in walk.log), f"\nBREAK {breaks[-1]}", "" if isinstance(error, Broken) else traceback.format_exc())
                c.ask(f"DROP TABLE IF EXISTS {walk.t} PURGE")


@case
def _():
    lab.BINARY, firsts = os.environ.get("FROM", BINARY), [None] * (1 if RESTORE else 8)
    with Cluster(int((sys.argv[3:] or [6])[0]), "--regions", (sys.argv[4:] or ["1"])[0], erase_within_ms=[6000, 86_400_000][SEED % 2], epoch_batches=8) as c:
        if lab.BINARY != BINARY:
            with concurrent.futures.ThreadPoolExecutor(8) as pool:
                firsts = list(pool.map(lambda it: begun(c, it), range(len(firsts))))
            c.kill(*c.nodes)
            lab.BINARY = BINARY
            c.start(*c.nodes)
            assert c.healthy()
            subprocess.run([BINARY, "cluster", "finalize"], check=True)
        threads, r = [threading.Thread(target=client, args=(c, *it)) for it in enumerate(firsts)], random.Random(SEED)
        [it.start() for it in threads]
        while os.environ.get("FAULTS") and time.monotonic() < END and c.healthy():
            c.kill(node := r.choice(list(c.nodes)[3:]))
            if r.random() < 0.5:
                c.wipe(node)
            time.sleep(r.uniform(0, 6))
            c.start(node)
            counts["faults"] += 1
        [it.join() for it in threads]
        print(dict(sorted(counts.items())), *{it[:300] for node in c.nodes for it in c.log(node).splitlines() if "hides a bug" in it}, sep="\n")
        demand(not breaks and not c.panics(), f"{len(breaks)} walks: {breaks[:1]}")
