"""Caches, rollups, directories and floors across `accept-loss`, against a recomputation from the streamed rows: `_forgotten.py SEED ROUNDS`."""
import collections
import contextlib
import datetime
import itertools
import random
import shutil
import signal
import sys
import time

from lab import Cluster, case, demand, until

r, seqs, counts = random.Random(int(sys.argv[1])), itertools.count(1), collections.Counter()
TABLES = dict(a=("", ""), b=(", PRIMARY KEY (m, ts)", ""), d=("", ", expiry = 'row'"))
day = lambda age: datetime.date.today() - datetime.timedelta(age)


def check(c):
    for t in TABLES:
        ask = lambda sql, **options: c.insist("POST", "/v1/query", {"sql": sql} | options, node=f"n{r.randrange(3)}")
        stream, meter = ask(f"SELECT m, g, ts, v FROM {t}", cache=False), r.randrange(20_000)
        for keys, where in [([0], ""), ([1], ""), ([1, 2], ""), ([2], ""), ([1], f"WHERE m = {meter}")]:
            names, groups = ", ".join(["m", "g", "date_trunc('day', ts)"][it] for it in keys), collections.defaultdict(list)
            [groups[tuple(row[it] for it in keys)].append(row) for row in stream["rows"] if not where or row[0] == meter]
            due = {(*key, len(rows), sum(it[3] for it in rows), len({it[0] for it in rows})) for key, rows in groups.items()}
            answer = ask(sql := f"SELECT {names}, count(*), sum(v), count(DISTINCT m) FROM {t} {where} GROUP BY {names}")
            if answer["snapshot"] == stream["snapshot"]:
                counts["answers"] += 1
                demand(sorted(map(tuple, answer["rows"])) == sorted(due), f"{sql}: {list(set(map(tuple, answer['rows'])) ^ due)[:6]}")
        demand(len({(it[0], it[2], t != "b" and it[3]) for it in stream["rows"]}) == len(stream["rows"]), f"a row of {t} counts twice")


def work(c, sent):
    for step in range(30):
        t, seq, first, ages = r.choice(list(TABLES)), next(seqs), r.randrange(20) * 1000, r.sample([5, 15, 25, 45], 2)
        producer = first // 1000 if r.random() < 0.8 else r.randrange(20)
        sent.append((f"/v1/tables/{t}/batches/p{producer}/{seq}", "m,g,ts,v\n" + "".join(f"{m},{producer % 7},{day(ages[m % 2])},{seq}\n" for m in range(first, first + r.choice([20, 1000])))))
        for path, body in [sent[-1], r.choice(sent)]:
            counts[f"PUT {c.call('PUT', path, body, content_type='text/csv')[0]}"] += 1
        if r.random() < 0.3:
            sql = r.choice([f"DELETE FROM {t} WHERE m % 50 = {r.randrange(50)}", *[f"ALTER TABLE {t} SET (retention = '{it} days')" for it in (30, 90)],
                            f"CREATE MATERIALIZED VIEW v{seq} AS SELECT {r.choice('mg')}, count(*), sum(v), count(DISTINCT m) d FROM {t} GROUP BY 1"])
            print(sql, c.ask(sql)[0])
        if step % 6 == 5:
            time.sleep(1)
            check(c)


def stop(c, nodes):
    c.signal(r.choice([signal.SIGTERM, signal.SIGKILL]), *nodes)
    until(lambda: not any(map(c.alive, nodes)), 15)
    c.kill(*nodes)


def give_up(c):
    with contextlib.suppress(RuntimeError):
        c.start(*[it for it in c.nodes if not c.alive(it)])
    for t in TABLES:
        status, body = c.call("GET", f"/v1/tables/{t}/lost")
        if status == 200 and body["lost"]:
            print("gives up", t, c.call("POST", f"/v1/tables/{t}/lost/give-up", {"batches": sum(it["batches"] for it in body["lost"])}))
    return c.healthy(3)


@case
def _():
    with Cluster(9, epoch_batches=8) as c:
        sent = []
        for t, (key, option) in TABLES.items():
            c.sql(f"CREATE TABLE {t} (m INT, g INT, ts TIMESTAMP, v INT{key}) WITH (time_column = 'ts'{option})")
            c.sql(f"CREATE MATERIALIZED VIEW {t}_days AS SELECT g, date_trunc('day', ts), count(*), sum(v), count(DISTINCT m) d FROM {t} GROUP BY 1, 2")
        for _round in range(int(sys.argv[2])):
            assert c.healthy()
            work(c, sent)
            stop(c, keepers := [it for it in c.nodes if (c.data(it) / "ledger").exists()])
            [shutil.copytree(c.data(it) / "ledger", c.folder / f"{it}.ledger") for it in keepers]
            c.start(*keepers)
            assert c.healthy()
            work(c, sent)
            stop(c, later := [it for it in c.nodes if it in keepers or (c.data(it) / "ledger").exists()])
            [shutil.rmtree(c.data(it) / "ledger", ignore_errors=True) for it in later]
            [(c.folder / f"{it}.ledger").rename(c.data(it) / "ledger") for it in keepers]
            c.start(*later)
            assert until(lambda: "forgotten" in str(c.ask("SELECT 1 FROM a LIMIT 1", timeout_ms=2000)), 60)
            print("accepts", c.call("POST", "/v1/cluster/accept-loss"))
            if until(lambda: give_up(c), 25):
                check(c)
            stop(c, list(c.nodes))
            [shutil.rmtree(c.data(it) / "set-aside", ignore_errors=True) for it in c.nodes]
            demand(until(lambda: give_up(c), 60), f"the cluster stays unhealthy: {c.state()['problems']}")
            check(c)
        work(c, sent)
        print(dict(counts))
        demand(not c.panics(), c.panics()[:1])
