"""Transactions, retention and lasting views under disk faults: `_lasting.py SEED SECONDS [NODES [FAULT,...]]`.

Each client writes rows of its own to three tables that expire, by batches and by transactions over several tables, and knows
from RETURNING what it has changed. So each view that outlives the rows must equal the client's model at all times.
A commit of unknown outcome is settled by a race for its key in `marks`. LEDGER=1 lets calls fail in every folder.
YOUNG=1 deletes no keys that are about to expire.
"""
import collections
import datetime
import os
import random
import sys
import threading
import time

import psycopg

import _disks
from _storm import GATEWAYS, Nemesis, Writer, began, breaks, broke, counts, say
from lab import Cluster, case, demand, until

KEPT_S = 30
TABLES = {"by_batch": ("", ""), "by_row": ("", ", expiry = 'row'"), "by_key": (", PRIMARY KEY (w, meter, ts)", "")}
COLUMNS = "w,tag,slot,meter,ts,v"


def stamp(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).strftime("%Y-%m-%d %H:%M:%S.%f")


class Client(threading.Thread):
    """Its model has, for each table and (tag, slot), a time and each meter's value."""
    insist = Writer.insist

    def __init__(self, c, w, seed):
        super().__init__(daemon=True)
        self.c, self.w, self.name, self.chance = c, w, f"client {w}", random.Random(f"{seed} {w}")
        self.model, self.tag, self.turn, self.is_over, self.refusal = {it: {} for it in TABLES}, 0, threading.Lock(), False, None
        self.history, self.marks = collections.defaultdict(list), 0

    def ask(self, sql, nodes=None, **options):
        node, (status, body) = self.insist("POST", "/v1/query", {"sql": sql, "timeout_ms": 6000} | options, nodes)
        if status != 200 or not body["complete"] or body.get("given_up"):
            broke(f"{sql} at {node}: {status} {str(body)[:400]}")
            raise SystemExit
        return body["rows"]

    def groups(self, oldest):
        chance, now = self.chance, time.time()
        meters = lambda: range(first := chance.randrange(200), first + chance.choice([1, 5, 40, 150]))
        return {(self.tag, slot): (now - chance.uniform(0, oldest), {m: chance.getrandbits(30) for m in meters()}) for slot in range(chance.choice([1, 3]))}

    def lines(self, groups):
        return [(self.w, *key, m, stamp(at), v) for key, (at, values) in groups.items() for m, v in values.items()]

    def batch(self):
        table, groups = self.chance.choice(list(TABLES)), self.groups(KEPT_S + 3)
        body, self.refusal = COLUMNS + "\n" + "".join(",".join(map(str, it)) + "\n" for it in self.lines(groups)), None
        path = f"/v1/tables/{table}/batches/p{self.w}-{self.chance.randrange(3)}/{self.tag}"
        _, (status, reply) = self.insist("PUT", path, body, list(self.c.nodes), content_type="text/csv")
        counts[f"batch {status}"] += 1
        self.history[table, self.tag].append((time.time(), status, reply, self.refusal))
        if status not in (200, 410):
            return broke(f"{path}: {status} {reply}")
        if status == 410 or reply.get("expired_rows"):
            saved = {tuple(it) for it in self.ask(f"SELECT tag, slot FROM {table}_slots WHERE w = {self.w} AND tag = {self.tag}", cache=False)}
            unsaved = sum(len(it[1]) for key, it in groups.items() if key not in saved)
            if not self.refusal and (saved if status == 410 else unsaved != reply["expired_rows"]):
                broke(f"{path}: {status} {reply}, yet {saved} count")
            groups = {key: it for key, it in groups.items() if key in saved}
        self.model[table].update(groups)

    def transaction(self):
        chance, w, changes, is_committing = self.chance, self.w, [], False
        try:
            with self.c.pg(chance.choice(GATEWAYS), connect_timeout=3) as pg:
                pg.execute("SET statement_timeout = 6000")
                pg.execute("BEGIN ISOLATION LEVEL " + chance.choice(["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"]))
                pg.execute(f"INSERT INTO marks VALUES ({w}, {self.tag}, 1)")
                for table in chance.sample(list(TABLES), chance.choice([1, 2, 3])):
                    if chance.random() < 0.6:
                        groups = self.groups(KEPT_S - 8)
                        with pg.cursor().copy(f"COPY {table} FROM STDIN") as rows:
                            [rows.write_row(it) for it in self.lines(groups)]
                        changes += [(table, key, at, m, v) for key, (at, values) in groups.items() for m, v in values.items()]
                    where = f"WHERE w = {w} AND meter BETWEEN {(low := chance.randrange(300))} AND {low + chance.choice([0, 10])}"
                    where += chance.choice(["", f" AND ts > '{stamp(time.time() - KEPT_S + 8)}'"])
                    if (roll := chance.random()) < 0.3:
                        changes += [(table, (t, s), None, m, v) for t, s, m, v in pg.execute(f"UPDATE {table} SET v = v + 1 {where} RETURNING tag, slot, meter, v")]
                    elif roll < 0.45 and (table != "by_key" or "ts >" in where or not os.environ.get("YOUNG")):
                        changes += [(table, (t, s), None, m, None) for t, s, m in pg.execute(f"DELETE FROM {table} {where} RETURNING tag, slot, meter")]
                time.sleep(chance.choice([0, 0, 0, 0.3, 2]))
                is_committing = True
                pg.execute("COMMIT")
                outcome = "committed"
        except psycopg.Error as error:
            outcome = error.sqlstate or "cut"
            if outcome.startswith("XX0") and outcome != "XX001":
                broke(f"{self.name}: {outcome} {error}")
        is_done = outcome == "committed"
        if is_committing and not is_done:
            self.ask(f"INSERT INTO marks VALUES ({w}, {self.tag}, 0) ON CONFLICT DO NOTHING")
            is_done = self.ask(f"SELECT done FROM marks WHERE w = {w} AND tag = {self.tag}") == [[1]]
            if is_done and outcome not in ("cut", "08007"):
                broke(f"{self.name}: commit {self.tag} got {outcome}, and took effect")
            outcome = f"commit {outcome} {is_done}"
        counts[outcome] += 1
        self.marks += is_done
        for table, tag in {(it[0], it[1][0]) for it in changes}:
            self.history[table, tag].append((time.time(), self.tag, outcome))
        for table, key, at, meter, value in changes if is_done else []:
            values = self.model[table].setdefault(key, (at, {}))[1]
            values.pop(meter) if value is None else values.update({meter: value})

    def check(self, nodes=None, tables=None):
        chance = self.chance
        for table in tables or [chance.choice(list(TABLES))]:
            model, cache = self.model[table], chance.random() < 0.7
            wanted = {key: (len(it), sum(it.values()), max(it.values())) for key, (_, it) in model.items() if it}
            read = lambda sql: {tuple(it[:2]): tuple(map(int, it[2:])) for it in self.ask(sql, nodes, cache=cache)}
            got = read(f"SELECT tag, slot, n, total, most FROM {table}_slots WHERE w = {self.w}")
            if wrong := [(key, got.get(key), wanted.get(key), self.history[table, key[0]]) for key in got | wanted if got.get(key) != wanted.get(key)]:
                broke(f"{self.name}: {table}_slots, cache {cache}, {len(wrong)} wrong: {wrong[:2]}")
            got = read(f"SELECT tag, slot, count(*), sum(v), max(v) FROM {table} WHERE w = {self.w} GROUP BY 1, 2")
            young = [key for key in wanted if model[key][0] > time.time() - KEPT_S]
            if wrong := [key for key in young if got.get(key) != wanted[key]] + [key for key in got if key not in wanted or got[key][0] > wanted[key][0]]:
                broke(f"{self.name}: {table}, cache {cache}: {[(key, got.get(key), wanted.get(key)) for key in wrong[:3]]}")
            every = [it for _, values in model.values() for it in values.items()]
            got = self.ask(f"SELECT n, total, least_v, meters FROM {table}_totals WHERE w = {self.w}", nodes, cache=cache)
            wanted = [[len(every), sum(v for _, v in every), min(v for _, v in every), len({m for m, _ in every})]] if every else []
            if [list(map(int, it)) for it in got] != wanted:
                broke(f"{self.name}: {table}_totals, cache {cache}: {got} for {wanted}")
            counts["answers"] += 3
        if (got := self.ask(f"SELECT count(*) FROM marks WHERE w = {self.w} AND done = 1", nodes)) != [[self.marks]]:
            broke(f"{self.name}: {got} marks for {self.marks} commits")

    def run(self):
        while not breaks:
            with self.turn:
                self.tag += 1
                self.chance.choice([self.batch, self.batch, self.transaction, self.transaction, self.check])()
            time.sleep(0.1)


@case
def _():
    seed, seconds, nodes = int(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]) if sys.argv[3:] else 3
    faults = sys.argv[4].split(",") if sys.argv[4:] else ["calls", "calls", "power", "power", "full", "full", "rot", "old", "empty", "away"]
    if os.environ.get("LEDGER"):
        _disks.SHIM = _disks.SHIM.replace('if (strncmp(path, "/shards", 7)', 'if (0 && strncmp(path, "/shards", 7)')
    with Cluster(nodes, erase_within_ms=20_000, epoch_batches=16, replace_after_ms=8000, memory_bytes=512 << 20) as c:
        disks = _disks.Disks(c)
        try:
            assert c.healthy()
            c.sql("CREATE TABLE marks (w INT, tag INT, done INT, PRIMARY KEY (w, tag))")
            for table, (key, option) in TABLES.items():
                c.sql(f"CREATE TABLE {table} (w INT, tag INT, slot INT, meter BIGINT, ts TIMESTAMP, v BIGINT{key}) WITH (time_column = 'ts', retention = '{KEPT_S} seconds'{option})")
                c.sql(f"CREATE MATERIALIZED VIEW {table}_slots WITH (retention = 'forever') AS SELECT w, tag, slot, count(*) n, sum(v) total, max(v) most FROM {table} GROUP BY 1, 2, 3")
                c.sql(f"CREATE MATERIALIZED VIEW {table}_totals WITH (retention = 'forever') AS SELECT w, count(*) n, sum(v) total, min(v) least_v, count(DISTINCT meter) meters FROM {table} GROUP BY 1")
            clients = [Client(c, w, seed) for w in range(3)]
            nemesis = Nemesis(c, disks, clients, seed)
            [it.start() for it in clients]
            while time.monotonic() - began < seconds and not breaks:
                time.sleep(nemesis.chance.uniform(1, 5))
                say(fault := nemesis.chance.choice(faults))
                getattr(nemesis, fault)()
                counts[fault] += 1
                disks.start(*c.nodes)
                if not c.healthy(100):
                    broke(f"the cluster stays unhealthy: {[it for it in c.nodes if not c.alive(it)]} dead, {c.call('GET', '/v1/cluster')}")
                [broke(it) for it in c.panics()[:3]]
            for client in clients if not breaks else []:
                assert client.turn.acquire(timeout=60), client.refusal
                [client.check([node], TABLES) for node in GATEWAYS]
            if not breaks and not until(lambda: all(clients[0].ask(f"SELECT count(*) FROM {it}") == [[0]] for it in TABLES), KEPT_S + 40):
                broke("rows do not expire")
            [client.check([node], TABLES) for client in clients if not breaks for node in GATEWAYS]
            say(dict(counts))
            if breaks and os.environ.get("KEEP"):
                c.pause(*c.nodes)
                [_disks.run("cp", "-a", c.data(node), c.folder / f"{node}.kept") for node in c.nodes]
        finally:
            disks.close()
            [image.unlink() for image in c.folder.glob("*.ext4")]
        demand(not breaks, breaks[:1])
