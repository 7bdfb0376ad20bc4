"""Open transactions that rivals overtake, against a model of rows with identities: `_interleaved.py SEED SECONDS [NODES [FAULT,...]]`.

Between a transaction's statements come batches, retractions, other commits, alterations, expiries and longer retentions. A commit may always
fail. If it succeeds, its statements must have had just the effects that they reported. SIZES=1,3000 sends each row so often.
"""
import collections
import copy
import datetime
import itertools
import os
import random
import sys
import threading
import time
import traceback

import psycopg

import _disks
from _storm import GATEWAYS, Nemesis, began, say
from lab import Broken, Cluster, case, demand, until

SEED, END = int(sys.argv[1]), began + int(sys.argv[2])
FAULTS = sys.argv[4].split(",") if sys.argv[4:] else []
TODAY, AGES, counts, breaks, ids = datetime.datetime.now(datetime.UTC).date(), range(5, 80, 10), collections.Counter(), [], itertools.count(1)
Row = collections.namedtuple("Row", "id m g age v ver batch life")
MEASURES = "count(*) n, sum(v) s, max(v) x, approx_count_distinct(m) d"


class Doomed(Exception):
    """The transaction cannot commit."""


def day(age):
    return None if age is None else str(TODAY - datetime.timedelta(age))


class State:
    def __init__(self, client):
        self.key, self.has_versions, self.by_row = client.key_of, client.has_versions, client.by_row
        self.rows, self.views, self.dropped, self.filled, self.kept = [], {}, set(), [], 80

    def after(self, effects):
        new = copy.copy(self)
        new.rows, new.views, new.dropped, new.filled = [*self.rows], {k: [*v] for k, v in self.views.items()}, {*self.dropped}, [*self.filled]
        [it(new) for it in effects]
        return new

    def winners(self):
        best = {}
        for row in self.rows:
            if not self.has_versions or row.ver >= best.get(self.key(row), row).ver:
                best[self.key(row)] = row
        return best

    def expire(self):
        is_due = lambda it: ((it.age or it.life if self.by_row else it.life) or 0) > self.kept
        for rows in self.views.values():
            rows += filter(is_due, self.winners().values())
        self.rows = [it for it in self.rows if not is_due(it)]


class Client:
    def __init__(self, c, name):
        self.c, self.t, self.r, self.log = c, name, (r := random.Random(f"{SEED}{name}")), []
        self.key = r.choice(["", "", "", "m, k, ts", "m, k, ts", "m, k"])
        self.key_of = {"": lambda it: it.id, "m, k, ts": lambda it: (it.m, it.age), "m, k": lambda it: it.m}[self.key]
        self.has_versions, self.by_row, self.expires = bool(self.key) and r.random() < 0.4, bool(self.key) or r.random() < 0.4, self.key != "m, k"
        self.size = int(r.choice(os.environ.get("SIZES", "1").split(",")))
        self.state, self.bodies, self.past, self.questions = State(self), {}, [], []

    def create(self):
        r, key = self.r, f", PRIMARY KEY ({self.key})" * bool(self.key)
        options = "time_column = 'ts'" + r.choice(["", ", cluster_by = 'g'", ", cluster_by = 'm'"]) + ", retention = '80 days'" * self.expires
        options += ", version_column = 'ver'" * self.has_versions + ", expiry = 'row'" * (self.by_row and not self.key)
        sql = f"CREATE TABLE {self.t} (m INT, g TEXT, ts TIMESTAMP, v INT, ver INT, k INT, w INT{key}) WITH ({options})"
        until(lambda: self.transaction([lambda *_: (sql, None, lambda _: None)]), 200)
        self.transaction([self.view])
        [self.save() for _ in range(4)]

    def http(self, method, path, body=None, nodes=GATEWAYS, **options):
        since = time.monotonic()
        while (reply := self.c.call(method, path, body, self.r.choice(nodes), **options))[0] in (0, 429, 503):
            demand(time.monotonic() < since + 200, f"{method} {path} {str(body)[:200]} never ends: {reply}")
            time.sleep(0.2)
        return reply

    def batch_call(self, method, path, body=None):
        reply = self.http(method, f"/v1/tables/{self.t}/batches/{path}", body, list(self.c.nodes), content_type="text/csv")
        self.log.append(f"{method} {path} {(body or '').split()[1::self.size]} -> {reply}")
        counts[f"{method} {reply[0]}"] += 1
        demand(reply[0] in (200, 404, 409, 410), self.log[-1])
        return reply

    def new_row(self, age, batch=None):
        return Row(number := next(ids), self.r.randrange(5), self.r.choice("abc"), age, number * 100, self.r.randrange(3), batch, age)

    def save(self):
        r, state = self.r, self.state
        batch, old = f"p{r.randrange(4)}/{next(ids)}", r.choice(list(self.bodies)[-8:]) if self.bodies and r.random() < 0.25 else None
        ages = r.sample([it for it in AGES if it < state.kept] + [None] * (not self.key), r.choice([1, 2]))
        rows = [self.new_row(r.choice(ages), batch) for _ in range(r.choice([1, 3, 6]))]
        rows = [it._replace(life=min((it.age for it in rows if it.age), default=None)) for it in rows]
        body = "m,g,ts,v,ver,k,w\n" + "".join(f"{line},{k},1\n" for it in rows for line in [f"{it.m},{it.g},{day(it.age) or ''},{it.v},{it.ver}"] for k in range(self.size))
        status, reply = self.batch_call("PUT", batch + f"?replaces={old}" * bool(old), body)
        if status == 200:
            unsaved = sorted(rows, key=lambda it: -(it.age or 0))[:reply.get("expired_rows", 0) // self.size]
            demand(self.key or not unsaved, "young rows are called expired")
            self.bodies[batch] = body
            state.rows = [it for it in state.rows if not old or it.batch != old] + [it for it in rows if it not in unsaved]
        self.settle()

    def retract(self):
        status, _ = self.batch_call("DELETE", batch := self.r.choice(list(self.bodies)[-8:]))
        if status == 200:
            self.state.rows = [it for it in self.state.rows if it.batch != batch]
        demand(status != 409, "a retraction is refused")
        self.settle()

    def replay(self):
        status, reply = self.batch_call("PUT", *self.r.choice(list(self.bodies.items())))
        demand(status == 410 or reply.get("duplicate"), "a replay is no duplicate")

    def where(self, has_values=True):
        r = self.r
        m, g, age = r.randrange(5), r.choice("abc"), r.choice(AGES)
        tests = [(f"m = {m}", lambda it: it.m == m), (f"m <> {m}", lambda it: it.m != m), (f"g = '{g}'", lambda it: it.g == g), ("true", lambda it: True),
                 (f"ts = '{day(age)}'", lambda it: it.age == age), (f"ts <= '{day(age)}'", lambda it: (it.age or 0) >= age),
                 (f"ts >= '{day(age)}'", lambda it: (it.age or 999) <= age), (f"(ts IS NULL OR ts >= '{day(age)}')", lambda it: (it.age or 0) <= age)]
        tests = r.sample(tests + [(f"v / 100 % 2 = {m % 2}", lambda it: it.v // 100 % 2 == m % 2), ("w = 1", lambda it: True)] * has_values, r.choice([1, 1, 2]))
        return " AND ".join(it[0] for it in tests), lambda row: all(it[1](row) for it in tests)

    # Each statement gives its text, its count and its effect on a state.

    def effect(self, seen, removed=(), changed=(), added=()):
        key, known = self.key_of, {it.id for it in seen.rows}

        def apply(state):
            now, folded = state.winners(), {key(it) for rows in state.views.values() for it in rows if it.id in known}
            for old in removed:
                if key(old) in folded:
                    raise Doomed(f"{old} has expired into a view")
                if self.key and (new := now.get(key(old))) and new.id not in known and new.batch == "update":
                    raise Doomed(f"{old} has been updated")
                state.rows = [it for it in state.rows if key(it) != key(old) or it.id not in known and now[key(old)].id not in known]
            for old, new in changed:
                if now.get(key(old), ())[1:6] != old[1:6]:
                    raise Doomed(f"{old} is now {now.get(key(old))}")
                state.rows = [it for it in state.rows if self.key or it.id != old.id] + [new]
            if taken := state.winners().keys() & set(map(key, added)):
                raise Doomed(f"{taken} are taken")
            state.rows += added
        return apply

    def delete(self, seen, _):
        (where, test), t = self.where(), self.t
        rows = list(filter(test, seen.winners().values()))
        if where == "true" and self.r.random() < 0.5:
            return f"TRUNCATE {t}", None, self.effect(seen, rows)
        return f"DELETE FROM {t} WHERE {where}" + self.r.choice(["", "", "", " RETURNING m", f" AND m IN (SELECT m FROM {t} GROUP BY 1)"]), len(rows), self.effect(seen, rows)

    def update(self, seen, age):
        where, test = self.where()
        rows, kind, g = list(filter(test, seen.winners().values())), self.r.choice("vvvgtm"), self.r.choice("abc")
        if kind == "m" and self.key:
            step = 5 * next(ids)
            return f"UPDATE {self.t} SET m = m + {step} WHERE {where}", len(rows), self.effect(seen, rows, added=[it._replace(id=next(ids), m=it.m + step, batch=None) for it in rows])
        sql, change = {"g": (f", g = '{g}'", lambda it: it._replace(g=g))}.get(kind, ("", lambda it: it))
        if kind == "t" and "ts" not in self.key:
            sql, change = f", ts = '{day(age)}'", lambda it: it if it.age == age else it._replace(age=age, life=age)
        pairs = [(it, change(it)._replace(v=it.v + 1, **dict(id=next(ids), batch="update") if self.key else {})) for it in rows]
        return f"UPDATE {self.t} SET v = v + 1{sql} WHERE {where}", len(rows), self.effect(seen, changed=pairs)

    def insert(self, seen, age):
        new = self.new_row(age)
        sql = f"INSERT INTO {self.t} AS t (m, g, ts, v, ver, k, w) SELECT {new.m}, '{new.g}', '{day(age)}', {new.v}, {new.ver}, k, 1 FROM generate_series(0, {self.size - 1}) k"
        sql += f" ON CONFLICT ({self.key}) DO UPDATE SET v = t.v + 1" * bool(self.key)
        old = seen.winners().get(self.key_of(new))
        return sql, 1, self.effect(seen, changed=[(old, old._replace(id=next(ids), v=old.v + 1, batch="update"))]) if old else self.effect(seen, added=[new])

    def alter(self, seen, _):
        name, roll, alter = f"c{next(ids)}", self.r.random(), f"ALTER TABLE {self.t}"
        if roll < 0.35:
            return f"{alter} ADD {name} INT DEFAULT 1" + self.r.choice(["", " NOT NULL"]), None, lambda it: it.filled.append(name)
        if roll < 0.55 and seen.filled:
            name = self.r.choice(seen.filled)
            return f"{alter} DROP {name}", None, lambda it: name in it.filled and it.filled.remove(name)
        return self.r.choice([f"{alter} ALTER w TYPE {self.r.choice(['INT', 'BIGINT', 'DECIMAL(9,0)'])}"] * 2 + [f"{alter} ADD {name} INT", f"DROP TABLE {self.t} CASCADE; UNDROP TABLE {self.t}",
                             f"{alter} RENAME v TO u; {alter} RENAME u TO v", f"{alter} RENAME TO {name}; ALTER TABLE {name} RENAME TO {self.t}"]), None, lambda _: None

    def retain(self, seen, age):
        if not self.expires:
            return self.alter(seen, age)
        kept = self.r.choice([80, 80, max(20, seen.kept - 10), max(20, seen.kept - 10), max(20, seen.kept - 30)])
        return f"ALTER TABLE {self.t} SET (retention = '{kept} days')", None, lambda it: kept == seen.kept or setattr(it, "kept", kept)

    def view(self, seen, _):
        r = self.r
        if len(seen.views) < r.choice([1, 1, 2, 3]):
            name = f"{self.t}_{next(ids)}"
            sql = f"CREATE MATERIALIZED VIEW {name} WITH (retention = '{r.choice(['forever', '1 year'])}') AS SELECT m, g, ts, {MEASURES} FROM {self.t} GROUP BY 1, 2, 3"
            return sql, None, lambda it: it.views.update({name: []})
        if (name := r.choice(list(seen.views))) in seen.dropped:
            return f"UNDROP MATERIALIZED VIEW {name}", None, lambda it: it.dropped.discard(name)
        if r.random() < 0.25:
            return f"DROP MATERIALIZED VIEW {name}", None, lambda it: it.dropped.add(name)
        if r.random() < 0.25:
            return f"ALTER MATERIALIZED VIEW {name} SET (retention = '{r.choice(['forever', '1 year', '100 days'])}')", None, lambda _: None
        where, test = self.where(False)
        gone = set(filter(test, seen.views[name]))
        return f"DELETE FROM {name} WHERE {where}", None, lambda it: it.views.update({name: [row for row in it.views[name] if row not in gone]})

    def some_statement(self):
        return self.r.choice([self.delete] * 3 + [self.update] * 4 + [self.insert] * 3 + [self.alter] * 2 + [self.retain, self.view])

    def rival(self):
        r = self.r
        if (roll := r.random()) < 0.45:
            r.choice([self.save] * 5 + [self.retract, self.replay, lambda: time.sleep(3)])()
        else:
            self.transaction([self.retain if roll < 0.65 else self.some_statement()])

    def transaction(self, statements, has_rivals=False):
        r, effects, mark, is_committing, first = self.r, [], next(ids), False, None
        level, age = r.choice(["READ COMMITTED"] * 3 + ["REPEATABLE READ"]), r.choice([it for it in AGES if it < self.state.kept])
        is_alone, tag, doubt = not has_rivals and not FAULTS, "T " * has_rivals, None
        try:
            with self.c.pg(r.choice(GATEWAYS), connect_timeout=3) as pg:
                run = lambda sql: self.log.append(tag + sql) or pg.execute(sql)
                pg.execute(f"SET statement_timeout = {10_000 if FAULTS else 60_000}")
                is_alone or run(f"BEGIN ISOLATION LEVEL {level}")
                if level == "REPEATABLE READ" and has_rivals:
                    first = run(f"SELECT count(*) FROM {self.t}") and self.state.after([])
                for statement in statements:
                    try:
                        sql, count, effect = statement((first or self.state).after(effects), age)
                        is_undone = has_rivals and r.random() < 0.1 and run("SAVEPOINT s")
                        if (got := run(sql).rowcount) != (count or 0) * self.size and count is not None:
                            raise Doomed(f"{got} rows were changed, not {count} x {self.size}")
                        run("ROLLBACK TO s") if is_undone else effects.append(effect)
                        [self.rival() for _ in range(r.choice([0, 0, 1, 1, 2, 4]) * has_rivals)]
                        if has_rivals and r.random() < 0.4:
                            self.check((first or self.state).after(effects), lambda sql: run(sql).fetchall(), failure=Doomed)
                    except Doomed as why:
                        doubt = why
                        break
                FAULTS and pg.execute(f"INSERT INTO marks VALUES ({mark}, 1)")
                is_committing = True
                is_alone or run("COMMIT")
        except psycopg.Error as error:
            self.log.append(f"{tag}failed: {error.sqlstate} {error}")
            counts[f"{error.sqlstate} {''.join(it for it in str(error)[:70] if not it.isdigit()) * (error.sqlstate not in ('40001', None))}"] += 1
            demand(error.sqlstate != "XX000", "an internal error")
            if not (FAULTS and is_committing):
                return False
            until(lambda: self.http("POST", "/v1/query", {"sql": f"INSERT INTO marks VALUES ({mark}, 0) ON CONFLICT DO NOTHING"})[0] == 200, 200)
            if self.ask(f"SELECT done FROM marks WHERE id = {mark}") != [[1]]:
                return False
            demand(error.sqlstate in (None, "08007"), "a commit has failed, and taken effect")
        counts[tag + "commits"] += 1
        demand(not doubt, f"a commit succeeds though {doubt}")
        try:
            self.state = self.state.after(effects)
        except Doomed as why:
            raise Broken(f"a commit succeeds though {why}") from None
        self.state.expire()
        self.settle()
        return True

    def ask(self, sql, **options):
        status, self.answer = self.http("POST", "/v1/query", {"sql": sql, "timeout_ms": 10_000} | options)
        counts[f"{'past' if options else 'present'} {status}"] += 1
        demand(status == 200 and self.answer["complete"] or options and status in (400, 404, 410), f"{sql} {options}: {status} {self.answer}")
        return self.answer.get("rows")

    def settle(self):
        due = [[len(self.state.winners()) * self.size]]
        is_settled = until(lambda: self.ask(f"SELECT count(*) FROM {self.t}") <= due, 150 if FAULTS else 40) and self.answer["rows"] == due
        demand(is_settled, f"{self.answer['rows']} rows count, not {due}: {self.state.rows} {self.ask(f'SELECT * FROM {self.t} WHERE k = 0') if not is_settled else ''}")
        self.past.append((self.answer["snapshot"], self.state.after([])))
        self.log.append(f"  at {self.past[-1][0]}")
        for _ in range(2):
            self.check(self.state, self.ask)
            at, state = self.r.choice(self.past[-self.r.choice([3, 12]):])
            self.check(state, lambda sql: self.ask(sql, as_of=at), at)

    def check(self, state, ask, at=None, failure=Broken):
        r = self.r
        if len(self.questions) < 5 or r.random() < 0.3:
            self.questions = [*self.questions[-5:], (*self.where(False), r.choice(["m", "g", "ts"]))]
        (where, test, key), view = r.choice(self.questions), r.choice([None, *state.views.keys() - state.dropped])
        groups = collections.defaultdict(list)
        for it in filter(test, [*state.winners().values(), *state.views.get(view, [])]):
            groups[dict(m=it.m, g=it.g, ts=day(it.age))[key]].append(it)
        due = [(k, len(rows) * self.size, sum(it.v for it in rows) * self.size, max(it.v for it in rows), len({it.m for it in rows})) for k, rows in groups.items()]
        ones = "".join(f" AND {it} = 1" for it in ["w", *state.filled]) * (r.random() < 0.4)
        sql = f"SELECT {key}, merged(n), merged(s), merged(x), merged(d) FROM {view} WHERE {where} GROUP BY 1" if view else f"SELECT {key}, {MEASURES} FROM {self.t} WHERE {where}{ones} GROUP BY 1"
        if (got := ask(sql)) is not None:
            got, due = (sorted([str(row[0])[:10], *map(int, row[1:])] for row in rows) for rows in (got, due))
            if got != due:
                raise failure(f"{sql} at {at} gives {got}, not {due}")


def work(c, number):
    for nth in itertools.takewhile(lambda _: time.monotonic() < END, itertools.count()):
        client = Client(c, f"t{number}x{nth}")
        try:
            client.create()
            for _ in itertools.takewhile(lambda _: time.monotonic() < END, range(8)):
                client.save()
                client.transaction([client.some_statement() for _ in range(client.r.choice([1, 1, 2, 3, 5]))], True)
        except Exception as error:
            breaks.append(f"{client.t}: {error}"[:900])
            print("\n".join(f"{client.t}: {it}" for it in client.log), f"\nBREAK {client.t} x{client.size}: {error}", "" if isinstance(error, Broken) else traceback.format_exc())
        c.ask(f"DROP TABLE IF EXISTS {client.t} CASCADE PURGE")


@case
def _():
    with Cluster(int((sys.argv[3:] or [6])[0]), erase_within_ms=[3000, 86_400_000][SEED % 2], epoch_batches=8, replace_after_ms=8000 if FAULTS else 60_000) as c:
        disks = _disks.Disks(c) if FAULTS else None
        try:
            assert c.healthy()
            c.sql("CREATE TABLE marks (id INT PRIMARY KEY, done INT)")
            clients = [threading.Thread(target=work, args=(c, it), daemon=True) for it in range(int(os.environ.get("CLIENTS", 8)))]
            [it.start() for it in clients]
            nemesis = Nemesis(c, disks, [], SEED)
            while FAULTS and time.monotonic() < END:
                time.sleep(nemesis.chance.uniform(3, 9))
                say(fault := nemesis.chance.choice(FAULTS))
                getattr(nemesis, fault)()
                counts[f"fault {fault}"] += 1
                disks.start(*c.nodes)
                demand(c.healthy(100), f"the cluster stays unhealthy: {c.call('GET', '/v1/cluster')}")
            [it.join() for it in clients]
            print(*sorted(counts.items()), *{it[:300] for node in c.nodes for it in c.log(node).splitlines() if "a bug" in it}, sep="\n")
        finally:
            disks and disks.close()
        demand(not breaks and not c.panics(), f"{len(breaks)} tables: {breaks[:1]}")
