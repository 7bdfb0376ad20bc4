"""What the scripts `write.py` of the later golden folders share: a cluster, changes to it, and how it is kept."""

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
from pathlib import Path

HERE, FOLDER = Path(sys.argv[0]).resolve().parent, Path(tempfile.mkdtemp())
CENTURY_MS = 100 * 365 * 86_400_000
SETTINGS = ["--set=epoch_batches=4", *(f"--set={name}={CENTURY_MS}" for name in ("undrop_grace_ms", "erase_within_ms"))]
# A waiting deletion is stored with the numbers of its functions, so these use many.
DELETIONS = [
    "upper(k) = 'K3' AND n % 5 = 1",
    "extract(hour FROM ts) = 7 AND abs(n - 54) < 2",
    "k LIKE '%4' AND round(n / 7.0, 1) BETWEEN 5 AND 7",
    "date_trunc('day', ts) = '2027-01-03' AND k ~ '^k[12]$'",
    "length(k || n::text) = 5 AND coalesce(nullif(n, 103), 0) = 0",
    "to_char(ts, 'DD HH24') = '04 11' OR sqrt(n) = 9",
]
probes, nodes = [], []


def cluster(verb, *flags):
    subprocess.run([sys.argv[1], "cluster", verb, "--dir", FOLDER, *flags], check=True, stdout=subprocess.DEVNULL)
    nodes[:] = json.loads((FOLDER / "cluster.json").read_text())["nodes"]


def tool(*arguments):
    subprocess.run([sys.argv[1], *arguments, "--url", f"http://{nodes[0]['http']}"], check=True)


def call(method, path, body=""):
    connection = http.client.HTTPConnection(nodes[0]["http"])
    connection.request(method, path, body, {"Content-Type": "text/csv"})
    reply = connection.getresponse()
    return reply.status, reply.read().decode()


def must(*request):
    status, body = call(*request)
    assert status == 200, (request, body)
    return json.loads(body)


def query(text, **options):
    return "POST", "/v1/query", json.dumps({"sql": text} | options)


def sql(*texts):
    return [must(*query(text)) for text in texts][-1]


def save(table, name, csv):
    probes.append(("PUT", f"/v1/tables/{table}/batches/{name}", csv))
    return must(*probes[-1])["snapshot"]


def until(holds):
    deadline = time.monotonic() + 90
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def readings(meters, hour, version=1):
    return "meter,ts,wh,version\n" + "".join(f"{it},2027-01-01 0{hour}:00,{it * version},{version}\n" for it in meters)


def keys(s):
    table = f"{s}.readings"
    sql(
        f"CREATE TABLE {table} (meter BIGINT, ts TIMESTAMP, wh INT CHECK (wh >= 0), version INT, PRIMARY KEY (meter, ts))"
        " WITH (time_column = 'ts', version_column = 'version')",
        f"CREATE MATERIALIZED VIEW {s}.hours AS SELECT date_trunc('hour', ts) AS hour, sum(wh) AS wh FROM {table} GROUP BY 1",
    )
    for hour in range(3):
        for producer in range(4):
            early = save(table, f"p{producer}/{hour}", readings(range(5 * producer, 5 * producer + 5), hour))
    for seq in range(3):
        save(table, f"corrections/{seq}", readings(range(seq, 20, 2), seq, version=3 - seq))
    listing = call("GET", f"/v1/tables/{table}/batches")[1]
    assert any(len(json.loads(line).get("parts", [])) > 1 for line in listing.splitlines()), listing
    must("DELETE", f"/v1/tables/{table}/batches/corrections/1")
    sql(
        f"UPDATE {table} SET wh = wh + 1000 WHERE meter IN (3, 8)",
        f"DELETE FROM {table} WHERE meter = 11",
        f"INSERT INTO {table} VALUES (1, '2027-01-01', 5, 9), (50, '2027-01-01', 5, 9)"
        " ON CONFLICT (meter, ts) DO UPDATE SET wh = readings.wh + excluded.wh",
    )
    probes.extend([query(f"SELECT sum(wh) FROM {table}", as_of=early), ("GET", f"/v1/tables/{table}/batches", "")])
    probes.extend(query(f"SELECT * FROM {it} ORDER BY 1, 2") for it in (table, f"{s}.hours", f"{table} WHERE meter = 8"))


def outlived_rows(s):
    table, now = f"{s}.brief", datetime.datetime.now(datetime.UTC)
    sql(
        f"CREATE TABLE {table} (k TEXT, ts TIMESTAMP, wh DECIMAL(9,3)) WITH (time_column = 'ts', retention = '5 seconds')",
        f"CREATE MATERIALIZED VIEW {s}.history WITH (retention = 'forever') AS SELECT k, count(*) AS n, sum(wh) AS wh,"
        f" var_pop(wh) AS spread, approx_count_distinct(wh) AS kinds, approx_quantile(wh, 0.5) AS p50 FROM {table} GROUP BY 1",
        f"INSERT INTO {table} SELECT 'k' || n % 3, '{now:%Y-%m-%d %H:%M:%S}', n / 8.0 FROM generate_series(1, 90) AS n",
    )
    until(lambda: sql(f"SELECT count(*) FROM {table}")["rows"] == [[0]])
    sql(f"INSERT INTO {table} VALUES ('k1', '2200-01-01', 7)", f"DELETE FROM {s}.history WHERE k = 'k2'")
    probes.extend([query(f"SELECT * FROM {s}.history ORDER BY 1"), query(f"SELECT merged(spread) FROM {s}.history")])


def altered_columns(s):
    table = f"{s}.customers"
    sql(f"CREATE TABLE {table} (id SERIAL, name TEXT NOT NULL, fuse INT, note TEXT, tariff TEXT DEFAULT 'day', opens TIME)")
    for name in ("ann", "bob"):
        sql(f"INSERT INTO {table} (name, fuse, note, opens) VALUES ('{name}', 25, 'private', '08:30')")
    for change in (
        "DROP COLUMN note",
        "ALTER fuse TYPE DECIMAL(6,1) USING fuse / 2.0",
        "ADD COLUMN region TEXT DEFAULT 'north'",
        "RENAME name TO holder",
        "ALTER tariff SET DEFAULT 'night'",
        "ADD CHECK (fuse > 0)",
    ):
        sql(f"ALTER TABLE {table} {change}")
    save(table, "p/1", "id,holder,fuse\n100,cy,16\n")
    sql(f"CREATE VIEW {s}.fuses AS SELECT holder, fuse FROM {table}", f"COMMENT ON TABLE {table} IS 'who pays'")
    probes.extend(query(f"SELECT * FROM {it} ORDER BY 1") for it in (table, f"{s}.fuses"))


def waiting_deletions(s):
    table = f"{s}.events"
    sql(
        f"CREATE TABLE {table} AS SELECT n::int AS n, 'k' || n % 7 AS k,"
        " timestamp '2027-01-01' + n * interval '1 hour' AS ts FROM generate_series(1, 120) AS n"
    )
    for condition in DELETIONS:
        assert sql(f"DELETE FROM {table} WHERE {condition}")["rows_affected"] > 0, condition
    probes.append(query(f"SELECT n FROM {table} ORDER BY 1"))


def change_everything(i):
    sql(f"CREATE SCHEMA s{i}")
    for change in keys, outlived_rows, altered_columns, waiting_deletions:
        change(f"s{i}")
    sql(f"CREATE TABLE dropped{i} AS SELECT 105 AS n", f"DROP TABLE dropped{i}")


def checkpoints():
    return [head.read_bytes() for head in sorted(FOLDER.glob("*/data/ledger/*/head"))]


def replicas():
    return [head.parent for head in FOLDER.glob("*/data/ledger/*/head")]


def keep_checkpoint():
    """Has the ledger write a checkpoint, and keeps that for `crash`."""
    earlier = checkpoints()
    sql("CREATE TABLE scratch (n INT)", "DROP TABLE scratch PURGE")
    until(lambda: all(old != new for old, new in zip(earlier, checkpoints(), strict=True)))
    time.sleep(1)
    for replica in replicas():
        shutil.copytree(replica, replica.parents[2] / "checkpoint", ignore=shutil.ignore_patterns("log", "vote", "inc*"))


def crash():
    """Backs the cluster up, kills it, and copies its folders."""
    shutil.rmtree(HERE / "backup", ignore_errors=True)
    tool("backup", "--to", HERE / "backup")
    time.sleep(2)
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    # Each seal is soon followed by a checkpoint. Those are undone, as if the crash had come first.
    for replica in replicas():
        for index in replica.glob("index-*"):
            shutil.rmtree(index)
        shutil.copytree(replica.parents[2] / "checkpoint", replica, dirs_exist_ok=True)
    for node in nodes:
        shutil.rmtree(HERE / node["id"], ignore_errors=True)
        shutil.copytree(node["data_dir"], HERE / node["id"], ignore=shutil.ignore_patterns("sorts", "reserve*", "*.sock"))


def record(name, requests):
    replies = [json.dumps([*request, *call(*request)]) for request in requests]
    (HERE / name).write_text("[\n" + ",\n".join(replies) + "\n]\n")


def end():
    cluster("down")
    shutil.rmtree(FOLDER)
