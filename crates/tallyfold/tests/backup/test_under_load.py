"""Backups are exactly their snapshots while rows come and go, and while workers and the command are killed.

SECONDS_OF_LOAD and SEED give a longer or another run.
"""

import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from cluster import BINARY, Cluster

SECONDS = float(os.environ.get("SECONDS_OF_LOAD", 12))
SEED = int(os.environ.get("SEED", 1))
ROWS_A_BATCH = 50


def persist(cluster, method, path, body=""):
    """Repeats a request until its fate is known."""
    deadline = time.monotonic() + 60
    while True:
        try:
            return json.loads(cluster.call(method, path, body, {"Content-Type": "text/csv"})[1])
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503) or time.monotonic() > deadline:
                raise AssertionError(f"{method} {path}: {error.read()}") from None
        time.sleep(0.05)


class Producer(threading.Thread):
    """Saves, retracts, replaces and deletes rows of its own, each of which has its own number."""

    def __init__(self, cluster, number, stop):
        super().__init__()
        self.cluster = cluster
        self.number = number
        self.stop = stop
        self.chance = random.Random(f"{SEED} {number}")
        self.requests = []
        # (snapshot, numbers added, numbers removed)
        self.changes = []
        self.has_finished = False

    def numbers(self, seq):
        first = (self.number * 1_000_000 + seq) * ROWS_A_BATCH
        return range(first, first + ROWS_A_BATCH)

    def send(self, method, name, added=(), removed=()):
        body = "n\n" + "".join(f"{n}\n" for n in added) if added else ""
        request = (method, f"/v1/tables/t/batches/p{self.number}/{name}", body)
        self.changes.append((persist(self.cluster, *request)["snapshot"], added, removed))
        self.requests.append(request)

    def run(self):
        counting = []
        for seq in range(1_000_000):
            if self.stop.is_set():
                break
            draw = self.chance.random() if counting else 1
            old = counting.pop(self.chance.randrange(len(counting))) if draw < 0.06 else None
            if draw < 0.02:
                self.send("DELETE", old, removed=self.numbers(old))
            elif draw < 0.04:
                self.send("PUT", f"{seq}?replaces=p{self.number}/{old}", self.numbers(seq), self.numbers(old))
            elif draw < 0.06:
                gone = self.numbers(old)[:self.chance.choice([1, ROWS_A_BATCH])]
                sql = json.dumps({"sql": f"DELETE FROM t WHERE n BETWEEN {gone[0]} AND {gone[-1]}"})
                self.changes.append((persist(self.cluster, "POST", "/v1/query", sql)["snapshot"], (), gone))
            else:
                self.send("PUT", seq, self.numbers(seq))
                counting.append(seq)
        self.has_finished = True


def rows_at(producers, snapshot):
    rows = set()
    for at, added, removed in (change for producer in producers for change in producer.changes):
        if at <= snapshot:
            rows.update(added)
            rows.difference_update(removed)
    return sorted(rows)


def tallyfold(cluster, *arguments):
    command = [BINARY, *arguments, "--url", cluster.nodes[0]["http"]]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)


class UnderLoad(unittest.TestCase):
    def finish(self, command):
        printed = command.communicate()[1]
        self.assertEqual(command.returncode, 0, printed)

    def interrupt(self, command, seconds):
        time.sleep(seconds)
        command.kill()
        command.communicate()

    def test_each_backup_is_its_snapshot(self):
        chance = random.Random(SEED)
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        source = Cluster(6, "--set=epoch_batches=16", "--set=erase_within_ms=8000")
        source.ask("CREATE TABLE t (n BIGINT)")
        source.put("t", "first/0", "n\n")
        stop = threading.Event()
        self.addCleanup(stop.set)
        producers = [Producer(source, number, stop) for number in range(6)]
        for producer in producers:
            producer.start()

        backups = []
        deadline = time.monotonic() + SECONDS
        while time.monotonic() < deadline:
            self.interrupt(tallyfold(source, "backup", "--to", folder), chance.uniform(0, 0.3))
            backup = tallyfold(source, "backup", "--to", folder)
            worker = json.loads(Path(source.dir, "cluster.json").read_text())["nodes"][chance.randrange(3, 6)]
            time.sleep(chance.uniform(0, 0.1))
            os.kill(worker["pid"], signal.SIGKILL)
            self.finish(backup)
            snapshot = json.loads((folder / "manifest.json").read_text())["backup"]["snapshot"]
            rows = duckdb.sql(f"SELECT n FROM '{folder}/**/*.parquet' ORDER BY n").fetchall()
            backups.append((snapshot, [n for n, in rows]))
            source.command("start", "--node", worker["id"])
        stop.set()
        for producer in producers:
            producer.join()
            self.assertTrue(producer.has_finished)
        for snapshot, rows in backups:
            self.assertTrue(rows == rows_at(producers, snapshot), f"the backup of snapshot {snapshot}")

        self.finish(tallyfold(source, "backup", "--to", folder))
        target = Cluster(3)
        self.interrupt(tallyfold(target, "restore", "--from", folder), 0.3)
        self.finish(tallyfold(target, "restore", "--from", folder))

        def replay(producer):
            for request in producer.requests:
                persist(target, *request)

        with ThreadPoolExecutor(len(producers)) as pool:
            list(pool.map(replay, producers))
        restored = json.loads(target.ask("SELECT n FROM t ORDER BY n")[1])["rows"]
        self.assertTrue([n for n, in restored] == rows_at(producers, float("inf")))
        print(f"\n{len(backups)} backups and a restore of {len(restored)} rows were right")
