"""Wrote the folders beside it: `python3 write.py BINARY`, with the binary of commit febcaf38.

`n0` to `n3` are a cluster of three voters and one more worker, and `replies.json` is what it answered.
Every kind of change is made twice: to the tables named *1 before the ledger's last checkpoint, and to
those named *2 after it, so that the second time is only in the log. The nodes were killed, `n0` first,
so that its log lacks the last confirmed batches.

`from-3` is `golden-3/data` after that binary has run on it for a moment. Most of its files are of format 3.
"""

import datetime
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

HERE, FOLDER = Path(__file__).parent, Path(tempfile.mkdtemp())
CENTURY_MS = 100 * 365 * 86_400_000
SETTINGS = [
    "--set=epoch_batches=4",
    *(f"--set={name}={CENTURY_MS}" for name in ("undrop_grace_ms", "erase_within_ms")),
]
COLUMNS = "(n INT, ts TIMESTAMP, k TEXT)"
OPTIONS = "time_column = 'ts', cluster_by = 'k'"
Request = tuple[str, str, str]
probes: list[Request] = []
nodes: list[dict[str, Any]] = []


def cluster(verb: str, *flags: str) -> None:
    subprocess.run([sys.argv[1], "cluster", verb, "--dir", FOLDER, *flags], check=True, stdout=subprocess.DEVNULL)
    nodes[:] = json.loads((FOLDER / "cluster.json").read_text())["nodes"]


def call(method: str, path: str, body: str = "") -> tuple[int, str]:
    connection = http.client.HTTPConnection(nodes[min(1, len(nodes) - 1)]["http"])
    connection.request(method, path, body, {"Content-Type": "text/csv"})
    reply = connection.getresponse()
    return reply.status, reply.read().decode()


def must(*request: str) -> Any:
    status, body = call(*request)
    assert status == 200, (request, body)
    return json.loads(body)


def query(text: str, **options: int) -> Request:
    return "POST", "/v1/query", json.dumps({"sql": text} | options)


def sql(text: str) -> Any:
    return must(*query(text))


def put(table: str, name: str, n: int, at: str = "2027-01-01 00:00:00") -> Request:
    return "PUT", f"/v1/tables/{table}/batches/{name}", f"n,ts,k\n{n},{at},k{n % 3}\n{n + 100},{at},all"


def save(table: str, name: str, n: int) -> int:
    probes.append(put(table, name, n))
    return must(*probes[-1])["snapshot"]


def until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 90
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def change_rows(table: str, batches: int) -> None:
    sql(f"CREATE TABLE {table} {COLUMNS} WITH ({OPTIONS}, retention = '36500 days')")
    sql(f"CREATE MATERIALIZED VIEW sums_{table} AS SELECT k, sum(n) FROM {table} GROUP BY k")
    early = [save(table, f"{'pq'[seq % 2]}/{seq}", seq) for seq in range(batches)][2]
    probes.append(("DELETE", f"/v1/tables/{table}/batches/q/1", ""))
    must(*probes[-1])
    save(table, "mended/1?replaces=p/2", 50)
    save(table, "tail/120?from_offset=0", 60)
    must("POST", f"/v1/tables/{table}/offsets/tail", json.dumps({"from": 120, "to": 200}))
    sql(f"DELETE FROM {table} WHERE n IN (3, 5, 70, 104, 105)")
    save(table, "late/1", 70)
    sql(f"ALTER TABLE {table} ADD COLUMN extra INT")
    sql(f"ALTER TABLE {table} RENAME COLUMN extra TO more")
    sql(f"ALTER TABLE {table} SET (retention = '36000 days')")
    sql(f"INSERT INTO {table} VALUES (80, '2027-01-01 02:00:00', 'all', 8)")
    sql(f"CREATE VIEW plain_{table} AS SELECT n FROM {table} WHERE n > 100")
    probes.extend([put(table, "p/0", 99), query(f"SELECT sum(n) FROM {table}", as_of=early)])
    probes.extend(query(f"SELECT * FROM {kind}{table} ORDER BY 1") for kind in ("", "sums_", "plain_"))
    probes.append(query(f"SELECT count(*) FROM {table} WHERE k = 'k1'"))
    paths = ("batches", "offsets")
    probes.extend(("GET", f"/v1/tables/{table}/{path}", "") for path in paths)


def change_everything(i: int, batches: int) -> None:
    lost = sum(it["batches"] for it in must("GET", f"/v1/tables/lost{i}/lost")["lost"])
    assert lost > 0
    must("POST", f"/v1/tables/lost{i}/lost/give-up", json.dumps({"batches": lost}))
    save(f"lost{i}", "q/1", 7)
    change_rows(f"t{i}", batches)
    for table in (f"emptied{i}", f"dropped{i}", f"prices{i}", f"next{i}"):
        sql(f"CREATE TABLE {table} {COLUMNS}")
        before = must(*put(table, "p/1", len(table)))["snapshot"]
    sql(f"ALTER TABLE prices{i} RENAME TO former{i}")
    sql(f"ALTER TABLE next{i} RENAME TO prices{i}")
    sql(f"TRUNCATE emptied{i}")
    save(f"emptied{i}", "p/2", 2)
    sql(f"CREATE MATERIALIZED VIEW gone{i} AS SELECT count(*) FROM dropped{i}")
    for verb in ("DROP", "UNDROP", "DROP"):
        sql(f"{verb} TABLE dropped{i}")
    for name in (f"ann{i}", f"bob{i}"):
        must("POST", "/v1/tokens", json.dumps({"name": name, "rights": ["read"], "tables": [f"t{i}"]}))
    must("POST", f"/v1/tokens/bob{i}/revoke")
    probes.append(put(f"emptied{i}", "p/1", 8))
    probes.extend(query(f"SELECT sum(n) FROM {name}{i}", as_of=before) for name in ("prices", "former"))
    names = ("lost", "emptied", "dropped", "prices", "former")
    probes.extend(query(f"SELECT * FROM {name}{i} ORDER BY 1") for name in names)
    probes.extend(("GET", f"/v1/tables/{name}{i}/batches", "") for name in ("lost", "emptied"))


def erase_and_expire() -> None:
    change_rows("erased", 20)
    sql("CREATE TABLE flushed (n BIGINT, m BIGINT, k TEXT)")
    for rows in ("1, 20000", "20001, 30000"):
        sql(f"INSERT INTO flushed SELECT n, n % 11, 'k' || n % 7 FROM generate_series({rows}) AS s(n)")
    sql("DELETE FROM flushed WHERE n BETWEEN 100 AND 199")
    sql(f"CREATE TABLE expired {COLUMNS} WITH ({OPTIONS}, retention = '3 seconds')")
    now = datetime.datetime.now(datetime.UTC)
    for seq in range(10):
        at = now + datetime.timedelta(days=seq % 3 // 2)
        must(*put("expired", f"p/{seq}", seq, f"{at:%Y-%m-%d %H:%M:%S}"))
    until(lambda: sql("SELECT count(*) FROM expired")["rows"] == [[6]])
    sql("ALTER TABLE expired SET (retention = '36500 days')")
    until(lambda: sql("SELECT bool_and(done) FROM system.erasures")["rows"] == [[True]])
    probes.append(query("SELECT k, count(*), sum(n), sum(m) FROM flushed GROUP BY 1 ORDER BY 1"))
    probes.extend([query("SELECT * FROM expired ORDER BY 1"), ("GET", "/v1/tables/expired/batches", "")])


def keep(node: dict[str, Any], name: str) -> None:
    shutil.rmtree(HERE / name, ignore_errors=True)
    shutil.copytree(node["data_dir"], HERE / name, ignore=shutil.ignore_patterns("sorts", "reserve*"))


def checkpoints() -> list[bytes]:
    return [head.read_bytes() for head in sorted(FOLDER.glob("*/data/ledger/*/head"))]


cluster("up", "--nodes", "4", *SETTINGS, "--set=erase_within_ms=600")
for lost_table in ("lost1", "lost2"):
    sql(f"CREATE TABLE {lost_table} {COLUMNS}")
    for lost_seq in range(6):
        must(*put(lost_table, f"p/{lost_seq}", lost_seq))
    must("DELETE", f"/v1/tables/{lost_table}/batches/p/1")
erase_and_expire()
cluster("down")
for shard in FOLDER.glob("*/data/shards/[01]-*"):
    shutil.rmtree(shard)
cluster("up", *SETTINGS)
time.sleep(3)
change_everything(1, 14)
time.sleep(8)
earlier = checkpoints()
sql("CREATE TABLE scratch (n INT)")
sql("DROP TABLE scratch PURGE")
until(lambda: all(old != new for old, new in zip(earlier, checkpoints(), strict=True)))
time.sleep(1)
replicas = [head.parent for head in FOLDER.glob("*/data/ledger/*/head")]
for replica in replicas:
    shutil.copytree(replica, replica.parents[2] / "checkpoint", ignore=shutil.ignore_patterns("log", "vote", "inc*"))
change_everything(2, 14)
time.sleep(4)
os.kill(nodes[0]["pid"], signal.SIGKILL)
save("t2", "last/1", 90)
save("erased", "last/1", 3)
for survivor in nodes[1:]:
    os.kill(survivor["pid"], signal.SIGKILL)
time.sleep(1)
# Each seal is soon followed by a checkpoint. Those are undone, as if the crash had come first.
for replica in replicas:
    shutil.rmtree(next(replica.glob("index-*")))
    shutil.copytree(replica.parents[2] / "checkpoint", replica, dirs_exist_ok=True)
for killed in nodes:
    keep(killed, killed["id"])

cluster("up")
probes.extend([("GET", "/v1/tables", ""), ("GET", "/v1/tokens", "")])
replies = [json.dumps([*probe, *call(*probe)]) for probe in probes]
(HERE / "replies.json").write_text("[\n" + ",\n".join(replies) + "\n]\n")
cluster("down")
shutil.rmtree(FOLDER)

cluster("up", "--nodes", "1", *SETTINGS)
cluster("down")
shutil.rmtree(nodes[0]["data_dir"])
shutil.copytree(HERE / "../golden-3/data", nodes[0]["data_dir"])
cluster("up")
sql("CREATE TABLE scratch (n INT)")
sql("DROP TABLE scratch PURGE")
time.sleep(5)
cluster("down")
keep(nodes[0], "from-3")
shutil.rmtree(FOLDER)
