"""Steady removals of random names, each sought in every file once `erased_through` has passed it: `_secrets.py SEED SECONDS`.

FAULTS=1 kills and pauses nodes meanwhile, at times for long enough to have them replaced.
"""
import os
import random
import re
import sys
import threading
import time

from lab import Cluster, case, demand

SEED, END = int(sys.argv[1]), time.monotonic() + int(sys.argv[2])
TABLES = {"plain": ("", ""), "clustered": ("", ", cluster_by = 'name'"), "timed": (", PRIMARY KEY (name, ts)", ""), "slots": (", PRIMARY KEY (name)", ", cluster_by = 'name'")}
removed = []


def client(c, table):
    r, names, seq = random.Random(f"{SEED}{table}"), [], 0
    ask = lambda sql, **options: c.ask(sql, f"n{r.randrange(3)}", timeout_ms=5000, **options)
    while time.monotonic() < END:
        seq, name = seq + 1, f"Q{r.getrandbits(80):020x}"
        others = [f"other{seq % 5}"] * (table != "slots" and seq % 3 > 0)
        body = "name,ts,v\n" + "".join(f"{it},2026-01-01 00:{minute:02},{seq}\n" for it in [name, *others] for minute in range(20))
        if c.call("PUT", path := f"/v1/tables/{table}/batches/p{seq % 4}/{seq}", body, r.choice(list(c.nodes)), "text/csv", timeout=5)[0] == 200:
            names.append((name, None if others else path))
        ask(r.choice([f"SELECT name, count(*) FROM {table} GROUP BY 1", f"SELECT count(DISTINCT name) FROM {table}", f"SELECT * FROM {table}_v", f"SELECT v FROM {table} WHERE name = '{name}'"]))
        if len(names) > 30:
            name, path = names.pop(r.randrange(len(names)))
            if not path and r.random() < 0.4:
                ask(f"UPDATE {table} SET v = v + 1 WHERE name = '{name}'")
            status, reply = c.call("DELETE", path, timeout=5) if path else ask(f"DELETE FROM {table} WHERE name = '{name}'")
            if status == 200:
                removed.append((table, reply["snapshot"], name, "retracted" if path else "deleted"))
        time.sleep(0.2)


def nemesis(c):
    r = random.Random(SEED)
    while time.monotonic() < END - 20 and c.healthy():
        node, is_killed = r.choice(list(c.nodes)), r.random() < 0.6
        c.kill(node) if is_killed else c.pause(node)
        time.sleep(r.choice([0.5, 3, 12]))
        c.start(node) if is_killed else c.resume(node)
        time.sleep(6)


def names_on_disk(c):
    found = {}
    for path in [os.path.join(folder, it) for node in c.nodes for folder, _, files in os.walk(c.data(node)) for it in files if "reserve" not in it]:
        try:
            with open(path, "rb") as file:
                [found.setdefault(it.decode(), set()).add(os.path.relpath(path, c.folder)) for it in re.findall(rb"Q[0-9a-f]{20}", file.read(8 << 20))]
        except FileNotFoundError:
            pass
    return found


@case
def _():
    with Cluster(6, erase_within_ms=9000, epoch_batches=16, replace_after_ms=6000, memory_bytes=512 << 20) as c:
        for table, (key, option) in TABLES.items():
            c.sql(f"CREATE TABLE {table} (name TEXT, ts TIMESTAMP, v INT{key}) WITH (time_column = 'ts'{option})")
            c.sql(f"CREATE MATERIALIZED VIEW {table}_v AS SELECT v % 3, max(name), count(DISTINCT name), approx_top_k(name, 3) FROM {table} GROUP BY 1")
            threading.Thread(target=client, args=(c, table), daemon=True).start()
        if os.environ.get("FAULTS"):
            threading.Thread(target=nemesis, args=(c,), daemon=True).start()
        kept, due, seen = {}, [], set()
        while time.monotonic() < END + 20:
            status, body = c.ask("SELECT table_name, erased_through, done FROM system.erasures", f"n{random.randrange(3)}", timeout_ms=3000)
            if status == 200:
                through, found = {table: snapshot for table, snapshot, _ in body["rows"]}, names_on_disk(c)
                due, seen = [it for it in removed if it[1] <= through.get(it[0], 0)], seen | set(found)
                for it in [it for it in due if it[2] in found and it not in kept]:
                    kept[it] = found[it[2]]
                    print(f"{END - time.monotonic():.0f} s before the end:", it, sorted(kept[it]), body["rows"])
            time.sleep(0.3)
        print(f"{len(removed)} removals, of which {len(due)} were judged; {sum(it[2] in seen for it in due)} of those had been seen on a disk")
        demand(not kept, f"{len(kept)} erased names were still on a disk, and {sum(it[2] in found for it in due)} are at the end")
