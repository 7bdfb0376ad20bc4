"""Replays of batches across random alterations, removals and restores: `_replays.py SEED SECONDS`.

Each replay must be a duplicate, and the same identity with another value a 409. Neither may change the table.
"""
import collections
import json
import random
import subprocess
import sys
import time

from lab import BINARY, Cluster, case, demand

r, END, counts, breaks = random.Random(int(sys.argv[1])), time.monotonic() + int(sys.argv[2]), collections.Counter(), []
NAMES, TYPES = "abcd", ["INT", "BIGINT", "DECIMAL(9,1)", "DECIMAL(12,3)", "TEXT", "DOUBLE PRECISION"]


def alteration():
    a, b, kind, value = *r.sample(NAMES, 2), r.choice(TYPES), r.randrange(1, 4)
    return r.choice([f"ADD COLUMN {a} {kind}", f"ADD COLUMN {a} {kind} DEFAULT '{value}'", f"ALTER {a} SET DEFAULT '{value}'", f"ALTER {a} DROP DEFAULT", f"RENAME {a} TO {b}", f"DROP COLUMN {a}",
                     f"ALTER {a} TYPE {kind} USING {a}::{kind}", f"ALTER {a} SET NOT NULL", f"ALTER {a} DROP NOT NULL", f"ADD CHECK (m <> {value}) NOT VALID"])


def walk(c):
    log, sent = [], []

    def run(*statements):
        with c.pg() as pg:
            try:
                pg.execute("; ".join(statements))
                log.append("; ".join(statements))
            except Exception as error:
                demand(getattr(error, "sqlstate", None) not in (None, "XX000"), f"{log} {statements}: {error}")

    def put(seq, rows):
        return c.call("PUT", f"/v1/tables/t/batches/p/{seq}", "\n".join(map(json.dumps, rows)), content_type="application/x-ndjson")

    def table():
        return sorted(map(str, c.rows("SELECT * FROM t")))

    run("DROP TABLE IF EXISTS t PURGE")
    run(f"CREATE TABLE t (m INT, a INT DEFAULT 5, b DECIMAL(9,1){r.choice(['', ', PRIMARY KEY (m)'])})")
    for seq in range(30):
        step = r.choices(["save", "alter", "remove", "restore"], [8, 14, 3, 1])[0]
        if step == "save":
            columns = [it["name"] for it in c.sql("SELECT * FROM t LIMIT 0")["columns"][1:]]
            rows = [{"m": r.randrange(9)} | {it: r.choice([None, "1", "2", "3", "1.25"]) for it in columns if r.random() < 0.7} for _ in range(r.choice([1, 2]))]
            if put(seq, rows)[0] == 200:
                sent.append((seq, rows))
                log.append(f"PUT {seq} {rows}")
        elif step == "alter":
            run(*[f"ALTER TABLE t {alteration()}" for _ in range(r.choice([1, 1, 2]))])
        elif step == "remove":
            run(r.choice([f"DELETE FROM t WHERE m % 3 = {seq % 3}", f"UPDATE t SET {r.choice(NAMES)} = '2'"]))
        else:
            before = table()
            subprocess.run([BINARY, "backup", "--to", c.folder / "backup"], check=True, capture_output=True)
            c.sql("DROP TABLE t PURGE")
            done = subprocess.run([BINARY, "restore", "--from", c.folder / "backup"], capture_output=True, text=True)
            log.append("restore")
            if done.returncode or table() != before:
                return [*log, f"the restore has failed or changed the rows: {done.stderr}"]
        before = table()
        for number, rows in sent:
            counts["replays"] += 1
            if not (reply := put(number, rows))[1].get("duplicate"):
                return [*log, f"the replay of {number} gets {reply}"]
            if (reply := put(number, other := [rows[0] | {r.choice(list(rows[0])): 77}, *rows[1:]]))[0] not in (400, 409):
                return [*log, f"{other} as {number} gets {reply}"]
        if table() != before:
            return [*log, "a replay has changed the table"]


@case
def _():
    with Cluster(1, erase_within_ms=2000, epoch_batches=4) as c:
        while time.monotonic() < END:
            counts["walks"] += 1
            if log := walk(c):
                breaks.append(log[-1])
                print(*log[:-1], f"BREAK {log[-1]}\n", sep="\n")
        print(dict(counts))
        demand(not breaks, f"{len(breaks)} walks: {breaks[:1]}")
