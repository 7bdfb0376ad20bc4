"""P54, P61, P64, D66: the workers restore a keyed table whole while they, their gateways and the command are killed, paused and cut off.

Its meters move, and it has corrections, a retraction, an erasure, a new column, expired rows and a lasting view. SEED picks the faults,
and CONTROL=1 has none.
"""
# Nightly: it is a race.
import json
import os
import random
import subprocess
import time

from _backups import CONTROL, command, must
from lab import Cluster, case, demand, until

chance, PRODUCERS, METERS, TICKS, RESTORES = random.Random(os.environ.get("SEED", "1")), 8, 250, 150, 6
ANSWERS = ["SELECT meter, count(*), sum(wh), count(note) FROM t GROUP BY 1 ORDER BY 1", "SELECT * FROM days ORDER BY 1"]


def fill(c):
    c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', retention = '200 days')")
    c.sql("CREATE MATERIALIZED VIEW days WITH (retention = '10 years') AS SELECT date_trunc('day', ts) AS day, count(*), sum(wh) FROM t GROUP BY 1")
    days = [time.strftime("%F", time.gmtime(time.time() - 86400 * (TICKS - tick))) for tick in range(TICKS)]
    for tick in range(TICKS):
        for producer in range(PRODUCERS):
            own = [((producer * METERS + nth + tick // 50) % (PRODUCERS * METERS), tick) for nth in range(METERS)]
            old = [(chance.randrange(PRODUCERS * METERS), max(0, tick - chance.randrange(3))) for _ in range(20)]
            c.save("t", f"p{producer}", tick, "meter,ts,wh\n" + "".join(f"{meter},{days[at]},{chance.randrange(1000)}\n" for meter, at in own + old))
        if tick == 100:
            must(c, "backup", "--to", c.folder / "nightly")
            c.sql("ALTER TABLE t ADD note TEXT")
            c.sql("UPDATE t SET note = 'read' WHERE meter < 9")
    c.insist("DELETE", "/v1/tables/t/batches/p3/120")
    c.sql("DELETE FROM t WHERE meter = 700")
    c.sql("ALTER TABLE t SET (retention = '130 days')")
    assert until(lambda: c.rows(f"SELECT count(*) FROM t WHERE ts < '{days[10]}'") == [[0]] and c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 90)
    must(c, "backup", "--to", c.folder / "nightly")


def state(c):
    listed = [(it["producer"], it["seq"]) for it in map(json.loads, c.insist("GET", "/v1/tables/t/batches").splitlines())]
    return [listed, *map(c.rows, ANSWERS)]


def compare(restored, source, when):
    ours, theirs = state(restored), state(source)
    demand(ours == theirs, f"{when}, they differ: {[(a, b) for it in zip(ours, theirs) for a, b in zip(*it) if a != b][:2]}")


def restore_under_faults(c, folder):
    faults, restore, urls = 0, None, ",".join(f"http://{c.nodes[it]['http']}" for it in ("n0", "n1", "n2"))
    while not restore or restore.poll() != 0:
        if not restore or restore.poll() is not None:
            said = restore and restore.stderr.read().decode()
            if c.ask("SELECT 1 FROM days LIMIT 1")[0] == 200 and not c.rows("SELECT 1 FROM pg_views WHERE viewname LIKE 'restor%'"):
                break
            demand(not restore or restore.returncode == -9, f"it has failed: {said}")
            restore = subprocess.Popen(command(c, "restore", "--from", folder, url=urls), stderr=subprocess.PIPE, stdout=subprocess.DEVNULL)
        time.sleep(chance.uniform(0.05, 0.6))
        if CONTROL or faults >= 12:
            continue
        faults, node = faults + 1, chance.choice(list(c.nodes))
        if (kind := chance.randrange(6)) == 0:
            restore.kill()
        elif kind == 1:
            c.pause(node)
            time.sleep(chance.uniform(0.1, 3))
            c.resume(node)
        elif kind == 2:
            port = c.nodes[node]["peer"].rsplit(":", 1)[1]
            rules = f"table inet cut {{\nchain dropping {{\ntype filter hook input priority 0\ntcp dport {port} drop\n}}\n}}\n"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
            time.sleep(chance.uniform(0.1, 5))
            subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
        else:
            c.kill(node)
            time.sleep(chance.uniform(0, 0.5))
            c.start(node)
            c.healthy()
    print(f"{faults} faults came during the restore")


@case
def _():
    with Cluster(9, erase_within_ms=2000) as c, Cluster(6, "--base-port", "9600") as spare:
        fill(c)
        for nth in range(RESTORES):
            if nth:
                spare.sql("DROP TABLE t CASCADE PURGE")
            restore_under_faults(spare, c.folder / "nightly")
            compare(spare, c, "after a restore")
        for seq in range(TICKS - 1, TICKS - 4, -1):
            for it in c, spare:
                it.insist("DELETE", f"/v1/tables/t/batches/p5/{seq}")
            compare(spare, c, f"once batch {seq} is retracted")
