"""Wrote the folders beside it: `python3 write.py BINARY`, with the binary of commit f9352a16, at version 12.

The backup and the folders have batches in parts, fills and sealed epochs, and `replies.json` has requests that change
nothing. The folders also have what three bugs of that release left behind: lists of superseded rows that have lost marks,
rollups with a wrapped sum, and a replica, n5, that has skipped batches. `healed.json` has queries of those tables with
their right rows, which that release is seen not to give.
"""

import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from golden import HERE, SETTINGS, altered_columns, call, cluster, end, keys, must, nodes, probes, query, record, sql, tool, until

MEMORY, LONG_AGO, NOW = f"--set=memory_bytes={4 << 30}", -(10**10), 1_800_000_000
healed = []


def put(table, name, header, rows):
    return must("PUT", f"/v1/tables/{table}/batches/{name}", "\n".join([header, *rows]))["snapshot"]


def kill(*names):
    for node in nodes:
        if node["id"] in names:
            os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)


def start(*names):
    for name in names:
        cluster("start", "--node", name)


def await_health():
    until(lambda: (reply := call("GET", "/v1/cluster"))[0] == 200 and json.loads(reply[1])["healthy"])


def restart(*settings):
    cluster("down")
    cluster("up", *settings)
    await_health()


def everybody():
    return [node["id"] for node in nodes]


def ask_every_gateway(text):
    """Each asks the replica in its own site, whose resolver then catches up."""
    for node in nodes[:3]:
        subprocess.run([sys.argv[1], "sql", "--url", f"http://{node['http']}", "-c", text], check=True, capture_output=True)


def lose_marks():
    """The erasure of a DELETE takes the marks of a batch that was retracted later, and before a restart."""

    def save(name, meters, minute, kwh):
        put("unmarked", name, "meter,ts,kwh", (f"{meter},2027-01-01 00:{minute:02},{kwh}" for meter in range(meters)))

    sql("CREATE TABLE unmarked (meter BIGINT, ts TIMESTAMP, kwh BIGINT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
    text = "SELECT count(*), sum(kwh)::bigint FROM unmarked WHERE ts = '2027-01-01'"
    save("p/1", 101, 0, 1000)
    save("p/2", 100, 0, 1)
    save("p/3", 20_000, 15, 1)
    deleted = sql("DELETE FROM unmarked WHERE meter = 100")["snapshot"]
    time.sleep(15)
    must("DELETE", "/v1/tables/unmarked/batches/p/1")
    save("p/4", 20_000, 15, 2)
    ask_every_gateway(text)
    time.sleep(2)
    kill(*everybody())
    start(*everybody())
    await_health()
    save("p/5", 100, 30, 1)
    ask_every_gateway(text)
    until(lambda: sql("SELECT erasing_through FROM system.erasures")["rows"] == [[deleted]])
    time.sleep(4)
    healed.append([text, deleted, [[100, 100]]])


def wrap_a_sum():
    rows = 2_400_000
    sql("CREATE TABLE wrapped (n INT)")
    put("wrapped", "p/1", "n", ["1"] * rows)
    text = "SELECT n, sum(n * 4000000000000) AS total FROM wrapped GROUP BY 1"
    sql(f"CREATE MATERIALIZED VIEW totals AS {text}")
    table = max(int(it.name.split("-")[0]) for node in nodes for it in Path(node["data_dir"]).glob("shards/*-*-*"))
    until(lambda: sum(any(Path(node["data_dir"]).glob(f"shards/{table}-*/summaries/manifest")) for node in nodes) == 3)
    healed.append(["SELECT (total / 4000000000000)::bigint FROM totals", None, [[rows]]])


def skip_batches():
    """One entry's positions fill a page of the feed, after which n5 takes the page for the last."""

    def save(name, rows):
        put("skipped", name, "meter,ts,wh", (f"{meter},{time.strftime('%F %T', time.gmtime(at))},{wh}" for meter, at, wh in rows))

    sql("CREATE TABLE skipped (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
    for meter in range(2):
        save(f"c{meter}/0", [(meter, LONG_AGO, 1)])
    kill("n5")
    times = [itertools.count(LONG_AGO) for _ in range(2)]
    save("editor/0", [(meter, next(times[meter]), 1) for meter in random.Random(0).choices(range(2), k=2_400_000)])
    for seq in 1, 2:
        save(f"editor/{seq}", [(meter, NOW + at, 10**seq) for meter in range(2) for at in (0, seq)])
    kill("n0", "n1", "n2")
    start("n0", "n1", "n2", "n5")
    await_health()
    save("editor/3", [(meter, NOW + 1, 1000) for meter in range(2)])
    # The large batch has done its part, and expires so that the folders stay small.
    sql("ALTER TABLE skipped SET (retention = '36500 days')")
    until(lambda: sql("SELECT count(*) FROM skipped")["rows"] == [[6]])
    restart(*SETTINGS, MEMORY)
    for seq in range(4, 9):
        save(f"editor/{seq}", [(meter, NOW + 1, 1000) for meter in range(2)])
    healed.append(["SELECT count(*), sum(wh)::bigint FROM skipped", None, [[6, 2 * 1200]]])


def assert_all_are_wrong():
    kill("n3", "n4")
    sql("SELECT sum(wh) FROM s1.readings")
    for text, as_of, rows in healed:
        _, reply = call(*query(text, as_of=as_of, timeout_ms=5000))
        assert json.loads(reply).get("rows") != rows, text


for size in "3", "6":
    cluster("up", "--nodes", size, *SETTINGS[1:], MEMORY)
    await_health()
until(lambda: ["n3", "n4", "n5"] in [sorted(it["replicas"]) for it in must("GET", "/v1/cluster")["partitions"]])
await_health()
sql("CREATE SCHEMA s1")
skip_batches()
# The erasure also has the ledger write its log anew, without the large batch.
restart("--set=epoch_batches=8192", SETTINGS[1], "--set=erase_within_ms=90000", f"--set=memory_bytes={1 << 30}")
lose_marks()
restart(*SETTINGS, MEMORY)
keys("s1")
altered_columns("s1")
shutil.rmtree(HERE / "backup", ignore_errors=True)
tool("backup", "--to", HERE / "backup")
wrap_a_sum()
time.sleep(5)
kill(*everybody())
for node in nodes:
    shutil.rmtree(HERE / node["id"], ignore_errors=True)
    shutil.copytree(node["data_dir"], HERE / node["id"], ignore=shutil.ignore_patterns("sorts", "reserve*", "*.sock"))
cluster("up")
await_health()
record("replies.json", probes)
(HERE / "healed.json").write_text("[\n" + ",\n".join(map(json.dumps, healed)) + "\n]\n")
assert_all_are_wrong()
end()
