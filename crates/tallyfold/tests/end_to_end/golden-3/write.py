"""Wrote `data` and `replies.json`: `python3 write.py BINARY`, with the binary of commit 516628f.

Every kind of change is made twice: to the tables named *1 before the ledger's last checkpoint, and
to those named *2 after it, so that the second time is only in the log.
"""
import http.client
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

HERE, FOLDER = pathlib.Path(__file__).parent, pathlib.Path(tempfile.mkdtemp())
CENTURY_MS = 100 * 365 * 86_400_000
SETTINGS = ["epoch_batches=4", f"erase_within_ms={CENTURY_MS}", f"undrop_grace_ms={CENTURY_MS}"]
COLUMNS = "(n INT, ts TIMESTAMP, k TEXT)"
probes = []


def cluster(verb, *flags):
    global node, data
    subprocess.run([sys.argv[1], "cluster", verb, "--dir", FOLDER, *flags], check=True, capture_output=True)
    node = json.loads((FOLDER / "cluster.json").read_text())["nodes"][0]
    data = pathlib.Path(node["data_dir"])


def call(method, path, body=""):
    connection = http.client.HTTPConnection(node["http"])
    connection.request(method, path, body, {"Content-Type": "text/csv"})
    reply = connection.getresponse()
    return reply.status, reply.read().decode()


def must(*request):
    status, body = call(*request)
    assert status == 200, (request, body)
    return json.loads(body)


def query(text, **options):
    return "POST", "/v1/query", json.dumps({"sql": text} | options)


def put(table, name, n):
    return "PUT", f"/v1/tables/{table}/batches/{name}", f"n,ts,k\n{n},2027-01-01 00:00:00,k{n % 3}\n{n + 100},2027-01-01 01:00:00,all"


def save(*batch):
    probes.append(put(*batch))
    return must(*put(*batch))["snapshot"]


def change_everything(i, batches):
    sql = lambda text: must(*query(text))
    lost = sum(it["batches"] for it in must("GET", f"/v1/tables/lost{i}/lost")["lost"])
    assert lost == 2
    must("POST", f"/v1/tables/lost{i}/lost/give-up", json.dumps({"batches": lost}))
    save(f"lost{i}", "q/1", 7)
    sql(f"CREATE TABLE t{i} {COLUMNS} WITH (time_column = 'ts', cluster_by = 'k', retention = '36500 days')")
    sql(f"CREATE MATERIALIZED VIEW sums{i} AS SELECT k, sum(n) FROM t{i} GROUP BY k")
    sql(f"CREATE VIEW plain{i} AS SELECT n FROM t{i} WHERE n > 100")
    early = [save(f"t{i}", f"p/{seq}", seq) for seq in range(batches)][2]
    probes.append(("DELETE", f"/v1/tables/t{i}/batches/p/1"))
    must(*probes[-1])
    save(f"t{i}", "mended/1?replaces=p/2", 50)
    save(f"t{i}", "tail/120?from_offset=0", 60)
    must("POST", f"/v1/tables/t{i}/offsets/tail", json.dumps({"from": 120, "to": 200}))
    sql(f"DELETE FROM t{i} WHERE n IN (3, 70, 104)")
    save(f"t{i}", "late/1", 70)
    sql(f"ALTER TABLE t{i} ADD COLUMN extra INT")
    sql(f"ALTER TABLE t{i} RENAME COLUMN extra TO more")
    sql(f"ALTER TABLE t{i} SET (retention = '36000 days')")
    sql(f"INSERT INTO t{i} VALUES (80, '2027-01-01 02:00:00', 'all', 8)")
    for table in (f"emptied{i}", f"dropped{i}"):
        sql(f"CREATE TABLE {table} {COLUMNS}")
        must(*put(table, "p/1", 1))
    sql(f"TRUNCATE emptied{i}")
    save(f"emptied{i}", "p/2", 2)
    sql(f"CREATE MATERIALIZED VIEW gone{i} AS SELECT count(*) FROM dropped{i}")
    sql(f"DROP TABLE dropped{i}")
    sql(f"UNDROP TABLE dropped{i}")
    sql(f"DROP TABLE dropped{i}")
    must("POST", "/v1/tokens", json.dumps({"name": f"ann{i}", "rights": ["read"], "tables": [f"t{i}"]}))
    probes.extend([put(f"t{i}", "p/0", 99), put(f"emptied{i}", "p/1", 1), query(f"SELECT sum(n) FROM t{i}", as_of=early)])
    probes.extend(query(f"SELECT * FROM {name}{i} ORDER BY 1") for name in ("t", "sums", "plain", "lost", "emptied", "dropped"))
    probes.extend(("GET", f"/v1/tables/{name}{i}/batches") for name in ("t", "lost", "emptied"))
    probes.append(("GET", f"/v1/tables/t{i}/offsets"))


cluster("up", "--nodes", "1", *(f"--set={setting}" for setting in SETTINGS))
for table in ("lost1", "lost2"):
    must(*query(f"CREATE TABLE {table} {COLUMNS}"))
    must(*put(table, "p/1", 1))
    must(*put(table, "p/2", 2))
cluster("down")
shutil.rmtree(data / "shards")
cluster("up")
time.sleep(3)
must(*query("CREATE TABLE flushed (n BIGINT, m BIGINT, k TEXT)"))
must(*query("INSERT INTO flushed SELECT n, n::BIGINT * n % 1009, 'k' || n % 7 FROM generate_series(1, 60000) AS s(n)"))
probes.append(query("SELECT k, count(*), sum(n), sum(m) FROM flushed GROUP BY 1 ORDER BY 1"))
while not any(data.glob("shards/*/*.segment")):
    time.sleep(0.1)
change_everything(1, 14)
time.sleep(5)
must(*query("CREATE TABLE scratch (n INT)"))
must(*query("DROP TABLE scratch PURGE"))
head = next(data.glob("ledger/*/head"))
before = head.read_bytes()
while (checkpoint := head.read_bytes()) == before:
    time.sleep(0.01)
shards_with_epochs = len(list(data.glob("manifests/*")))
change_everything(2, 6)
while len(list(data.glob("manifests/*"))) == shards_with_epochs:
    time.sleep(0.01)
os.kill(node["pid"], signal.SIGKILL)
assert head.read_bytes() == checkpoint, "another checkpoint came too soon; try again"
shutil.rmtree(HERE / "data", ignore_errors=True)
shutil.copytree(data, HERE / "data", ignore=shutil.ignore_patterns("sorts"))

time.sleep(1)
cluster("up")
probes.extend([("GET", "/v1/tables"), ("GET", "/v1/tokens")])
replies = [json.dumps([*(*probe, "")[:3], *call(*probe)]) for probe in probes]
(HERE / "replies.json").write_text("[\n" + ",\n".join(replies) + "\n]\n")
cluster("down")
shutil.rmtree(FOLDER)
