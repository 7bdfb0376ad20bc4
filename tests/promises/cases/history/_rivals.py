"""Updates, alterations, retractions and replacements that race on a table without a key: `_rivals.py SEED SECONDS [ROWS]`.

Each row names its batch, and no statement changes the number of a batch's rows or their sum. So every answer must have just the batches
of its snapshot, each whole. FAULTS=1 kills, pauses and wipes nodes. EXPIRES=1 lets rows expire into a view, which is then asked.
"""
import collections
import contextlib
import datetime
import itertools
import os
import random
import sys
import threading
import time

import psycopg

from lab import Cluster, case, demand

SEED, END, ROWS, EXPIRES = int(sys.argv[1]), time.monotonic() + int(sys.argv[2]), int((sys.argv[3:] or [20])[0]), bool(os.environ.get("EXPIRES"))
r, counts, numbers, saved, removed, live, answers = random.Random(SEED), collections.Counter(), itertools.count(1), {}, {}, [], []


def send(c, method, path, body=None):
    while (reply := c.call(method, f"/v1/tables/t/batches/{path}", body, r.choice(list(c.nodes)), "text/csv"))[0] in (0, 429, 503):
        counts[f"{method} again {reply[0]}"] += 1
        time.sleep(0.2)
    counts[f"{method} {reply[0]}"] += 1
    return reply[1].get("snapshot")


def produce(c):
    old, new = live.pop(r.randrange(8)) if len(live) > 12 else None, next(numbers)
    if old and EXPIRES and r.random() < 0.3:
        return
    if old and r.random() < 0.5:
        at = send(c, "DELETE", f"p{old % 5}/{old}")
    else:
        now = datetime.datetime.now(datetime.UTC)
        body = "b,m,ts,v\n" + "".join(f"{new},{it},{now},1\n" for it in range(ROWS))
        at = saved[new] = send(c, "PUT", f"p{new % 5}/{new}" + (f"?replaces=p{old % 5}/{old}" if old else ""), body)
        live.append(new)
    removed[old] = at
    time.sleep(0.2)


def update(c):
    def statement():
        where = r.choice([f"b = {r.choice(live or [0])}"] * 4 + [f"b % 3 = {r.randrange(3)}"]) + r.choice(["", f" AND m / 2 % 3 = {r.randrange(3)}"])
        shift = f"ts = ts + interval '{r.randrange(-3, 4)} days'"
        return f"UPDATE t SET {r.choice(['v = v + m % 2 * 2 - 1'] + [shift] * (not EXPIRES))} WHERE {where}" if r.random() < 0.98 else f"ALTER TABLE t ADD c{next(numbers)} INT DEFAULT 1"
    try:
        with c.pg(f"n{r.randrange(3)}", connect_timeout=5) as pg, r.choice([pg.transaction, contextlib.nullcontext])():
            for _ in range(r.choice([1, 2])):
                pg.execute(statement())
                time.sleep(r.choice([0, 0, 0.2]))
        counts["updates"] += 1
    except psycopg.Error as error:
        counts[f"update {error.sqlstate}"] += 1
        time.sleep(0.2)


def ask(c):
    status, answer = c.ask("SELECT * FROM v" if EXPIRES else "SELECT b, count(*), sum(v), count(DISTINCT m) FROM t GROUP BY 1", f"n{r.randrange(3)}", cache=r.random() < 0.8)
    counts[f"answers {status}"] += 1
    answers.extend([answer] * (status == 200))
    time.sleep(0.03)


def repeat(step, c):
    while time.monotonic() < END:
        step(c)


@case
def _():
    with Cluster(6, erase_within_ms=[3000, 20_000][SEED % 2], epoch_batches=16) as c:
        c.sql("CREATE TABLE t (b INT, m INT, ts TIMESTAMP, v INT) WITH (time_column = 'ts'" + r.choice(["", ", cluster_by = 'b'"]) + ", retention = '12 seconds'" * EXPIRES + ")")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT b, count(*) n, sum(v), count(DISTINCT m) FROM t GROUP BY 1")
        threads = [threading.Thread(target=repeat, args=(it, c)) for it in [produce] * 3 + [update] * 4 + [ask] * 3]
        [it.start() for it in threads]
        while os.environ.get("FAULTS") and time.monotonic() < END and c.healthy():
            node, fault = r.choice(list(c.nodes)), r.choice(["kill", "pause", "wipe"])
            (c.pause if fault == "pause" else c.kill)(node)
            if fault == "wipe":
                c.wipe(node)
            time.sleep(r.uniform(0, 7))
            (c.resume if fault == "pause" else c.start)(node)
            counts[fault] += 1
        [it.join() for it in threads]
        print(dict(sorted(counts.items())), *{it[:300] for node in c.nodes for it in c.log(node).splitlines() if "hides a bug" in it}, sep="\n")
        # A request that was refused as too old may have taken effect at an earlier try.
        unknown = {batch for all in (saved, removed) for batch, at in all.items() if not at}
        demand(EXPIRES or not unknown, f"the batches {unknown} were refused")
        for answer in answers:
            at = answer["snapshot"]
            due = {(it, ROWS, ROWS, ROWS) for it in set(saved) - unknown if saved[it] <= at < removed.get(it, at + 1)}
            got = {tuple(map(int, it)) for it in answer["rows"] if it[0] not in unknown}
            demand(got == due, f"snapshot {at} lacks {due - got} and adds {got - due}: {[(saved.get(it[0]), removed.get(it[0])) for it in due ^ got]}")
        demand(c.healthy() and not c.panics(), "the cluster is not healthy")
