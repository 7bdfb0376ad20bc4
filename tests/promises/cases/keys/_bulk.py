"""Large corrections of a keyed table on small nodes, against DuckDB: `_bulk.py SEED SECONDS [NODES]`.

Batches repeat keys and whole rows, and come in bursts beside retractions, statements, rewrites, expiry into a view, kills and looks back.
"""
import collections
import concurrent.futures
import datetime
import random
import sys
import time

import duckdb
import pyarrow

from lab import Cluster, case, demand, until

SEED, END, NODES = int(sys.argv[1]), time.monotonic() + int(sys.argv[2]), int((sys.argv[3:] or [1])[0])
TODAY, MEASURES = datetime.datetime.now(datetime.UTC).date(), "count(*) n, sum(v) s, max(v) x"
r, counts = random.Random(SEED), collections.Counter()


class Table:
    def __init__(self, c):
        self.c, self.db, self.seq, self.kept, self.live, self.past = c, duckdb.connect(config={"threads": 1}), 0, 60, [], []
        self.key, self.has_versions = r.choice(["m, ts", "m, ts", "name, ts", "g, m, ts", "m", "name", ""]), r.random() < 0.4
        self.expires, self.has_versions = "ts" in (self.key or "ts"), self.has_versions and bool(self.key)
        self.meters, self.times = r.choice([(60_000, 1), (3000, 10), (20, 2000)]) if self.expires else (r.choice([500, 80_000]), 1)
        options = "time_column = 'ts'" + r.choice(["", ", cluster_by = 'g'"]) + ", version_column = 'ver'" * self.has_versions + ", expiry = 'row'" * (not self.key)
        self.sql(f"CREATE TABLE t (m BIGINT, name TEXT, g INT, ts TIMESTAMP, v BIGINT, ver INT{f', PRIMARY KEY ({self.key})' * bool(self.key)}) WITH ({options})")
        self.sql(f"CREATE MATERIALIZED VIEW history WITH (retention = 'forever') AS SELECT g, ts::date d, {MEASURES} FROM t GROUP BY 1, 2")
        place = f"QUALIFY row_number() OVER (PARTITION BY {self.key} ORDER BY {'ver DESC NULLS LAST, ' * self.has_versions}seq DESC, i DESC) = 1" * bool(self.key)
        self.db.execute(f"""CREATE TABLE saved (m BIGINT, name TEXT, g INT, ts TIMESTAMP, v BIGINT, ver INT, seq INT, i BIGINT); CREATE TABLE folded AS FROM saved;
                            CREATE VIEW winners AS FROM saved {place}""")

    def ask(self, sql, **options):
        def once():
            status, body = self.c.call("POST", "/v1/query", {"sql": sql, "timeout_ms": 200_000} | options, f"n{r.randrange(min(3, NODES))}", timeout=210)
            return status not in (429, 503) and (status, body)
        return until(once, 300)

    def sql(self, sql):
        status, body = self.ask(sql)
        print(sql, status, body.get("snapshot", body))
        return status == 200 and body

    def save(self):
        self.seq += 1
        rows, salt, first = r.choice([5, 300, 5000, 40_000, 150_000]), r.getrandbits(30), r.randrange(self.meters)
        n, ages = r.choice(["i", "i", f"i % {1 + rows // 3}", "i // 2"]), r.sample(range(5, self.kept, 10), r.choice([1, 2]))
        value = r.choice(["i", n])
        meter, tick = r.choice([(f"hash({n}, {salt})", f"hash({n} + 1, {salt}, 1)"), (f"({n}) + {first}", f"({n}) // {self.meters}"), (f"({n}) // {self.times} + {first}", n)])
        self.db.execute(f"""CREATE OR REPLACE TABLE new AS SELECT (({meter}) % {self.meters})::BIGINT m, 'meter ' || hash(m) % 1000000007 AS name, ((m + {r.randrange(2)}) % 5)::INT g,
            TIMESTAMP '{TODAY}' - to_days({ages}[1 + (hash({n} + 7) % {len(ages)})::INT]) + to_seconds((({tick}) % {self.times})::INT) ts,
            (hash({value} + {salt}) % 1000000)::BIGINT v, nullif(hash({value} + {salt} + 3) % 4, 0)::INT ver, {self.seq} seq, i FROM range({rows}) r(i)""")
        table, sink = pyarrow.table(self.db.sql("SELECT * EXCLUDE (seq, i) FROM new ORDER BY i")), pyarrow.BufferOutputStream()
        with pyarrow.ipc.new_stream(sink, table.schema, options=pyarrow.ipc.IpcWriteOptions(compression="zstd")) as stream:
            stream.write_table(table)
        old = self.live.pop(r.randrange(len(self.live))) if self.live and r.random() < 0.15 else 0
        body = sink.getvalue().to_pybytes()
        path = f"/v1/tables/t/batches/p{self.seq % 3}/{self.seq}" + f"?replaces=p{old % 3}/{old}" * bool(old)
        reply = until(lambda: (it := self.c.call("PUT", path, body, content_type="application/vnd.apache.arrow.stream"))[0] not in (0, 429, 503) and it, 300)
        print(path, rows, n, meter, reply)
        if reply[0] == 200:
            self.db.execute(f"DELETE FROM saved WHERE seq = {old}; INSERT INTO saved FROM new")
            self.live.append(self.seq)

    def retract(self):
        if self.live:
            old = self.live.pop(r.randrange(len(self.live)))
            reply = until(lambda: (it := self.c.call("DELETE", f"/v1/tables/t/batches/p{old % 3}/{old}"))[0] not in (0, 429, 503) and it, 300)
            print("retract", old, reply)
            self.db.execute(f"DELETE FROM saved WHERE seq = {old} AND {reply[0]} = 200")

    def write(self):
        self.seq += 1
        where = r.choice([f"m % 7 = {r.randrange(7)}", f"m = {r.randrange(20)}", f"v % 11 = {r.randrange(11)}", f"g = {r.randrange(5)}", "v > 999000"])
        is_update = r.random() < 0.6
        where = r.choice([where, f"NOT ({where})"]) if is_update else where
        if answer := self.sql(f"{'UPDATE t SET v = v + 1' if is_update else 'DELETE FROM t'} WHERE {where}"):
            due = self.db.sql(f"SELECT count(*) FROM winners WHERE {where}").fetchall()[0][0]
            demand(answer["rows_affected"] == due, f"{answer['rows_affected']} rows were changed, not {due}")
            self.db.execute({(True, True): f"INSERT INTO saved SELECT * REPLACE (v + 1 AS v, {self.seq} AS seq) FROM winners WHERE {where}",
                             (True, False): f"UPDATE saved SET v = v + 1 WHERE {where}",
                             (False, True): f"DELETE FROM saved WHERE ({self.key}) IN (SELECT ({self.key}) FROM winners WHERE {where})",
                             (False, False): f"DELETE FROM saved WHERE {where}"}[is_update, bool(self.key)])

    def alter(self):
        self.seq += 1
        self.sql(f"ALTER TABLE t ADD c{self.seq} INT" + r.choice(["", " DEFAULT 1", " DEFAULT 1"]))

    def shorten(self):
        if self.expires and self.kept > 20 and self.sql(f"ALTER TABLE t SET (retention = '{self.kept - 10} days')"):
            self.kept -= 10
            due = f"ts < '{TODAY - datetime.timedelta(self.kept)}'"
            self.db.execute(f"INSERT INTO folded FROM winners WHERE {due}; DELETE FROM saved WHERE {due}")
            live, self.live = self.live, []
            r.choice([self.save, self.save, self.restart])()
            self.live += live
            demand(until(lambda: self.ask(f"SELECT count(*) FROM t WHERE {due}")[1]["rows"] == [[0]], 200), "rows do not expire")

    def restart(self):
        time.sleep(r.choice([0, 0.2, 1]))
        print("kill", node := r.choice(list(self.c.nodes)))
        self.c.kill(node)
        self.c.start(node)

    def check(self):
        self.db.execute("CREATE OR REPLACE TABLE t AS FROM winners")
        questions = {it: it for it in [f"SELECT g, {MEASURES} FROM t GROUP BY 1", "SELECT m % 3, count(*), sum(v) FROM t GROUP BY 1", "SELECT g, count(DISTINCT m) FROM t GROUP BY 1",
                                       f"SELECT m, {MEASURES} FROM t WHERE m IN (3, {r.randrange(self.meters)}) GROUP BY 1", "SELECT m, sum(v) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5"]}
        questions["SELECT g, merged(n), merged(s), merged(x) FROM history GROUP BY 1"] = f"SELECT g, {MEASURES} FROM (FROM t UNION ALL FROM folded) GROUP BY 1"
        asked = [(sql, sorted(self.db.sql(model).fetchall()), {}) for sql, model in questions.items()] + r.sample(self.past[-30:], min(5, len(self.past)))
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            for (sql, due, options), (status, body) in zip(asked, pool.map(lambda it: self.ask(it[0], **it[2]), asked), strict=True):
                counts[f"{'past' if options else 'present'} {status}"] += 1
                if status != 410 or not options:
                    demand(status == 200 and (got := sorted(tuple(map(int, it)) for it in body["rows"])) == due, f"{sql} {options}: {got if status == 200 else body}, not {due}")
                    self.past += [(sql, due, {"as_of": body["snapshot"]})] * (not options)


@case
def _():
    with Cluster(NODES, memory_bytes=256 << 20, erase_within_ms=[4000, 86_400_000][SEED % 2]) as c:
        while time.monotonic() < END:
            t = Table(c)
            for step in [t.save] * 2 + r.choices([t.save, t.retract, t.write, t.alter, t.shorten, t.restart, t.check], [10, 3, 3, 1.5, 1.5, 2, 7], k=35) + [t.check]:
                if time.monotonic() < END:
                    counts[step.__name__] += 1
                    step()
            t.sql("DROP TABLE t CASCADE PURGE")
        print(dict(counts))
        demand(not c.panics(), c.panics()[:1])
