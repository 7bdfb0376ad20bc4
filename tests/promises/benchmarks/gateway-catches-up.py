"""A gateway that has missed millions of new keys fetches the ledger's files from its own site, and no voter passes its memory meanwhile.

Arguments: [--keys N]. It prints how long the gateway takes from its start to its first lookup."""
import argparse
import concurrent.futures
import json
import pathlib
import re
import time

import numpy as np
import pyarrow as pa
from lab import Cluster, case, demand, until

parser = argparse.ArgumentParser()
parser.add_argument("--keys", type=int, default=20_000_000)
args = parser.parse_args()

EACH, FIRST_ID, MEMORY_BYTES = 8_000, 10**13, 1 << 30


def save(c, producer, node):
    meters = FIRST_ID + 7 * np.arange(producer * EACH, (producer + 1) * EACH)
    rows = pa.table({"meter": meters, "ts": pa.array(np.full(EACH, 10**15), pa.timestamp("us")), "wh": meters % 1000})
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), rows.schema) as stream:
        stream.write_table(rows)
    c.insist("PUT", f"/v1/tables/r/batches/p{producer}/0", sink.getvalue().to_pybytes(), node=node, content_type="application/vnd.apache.arrow.stream")


def peak_bytes(c, node):
    return int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{c.nodes[node]['pid']}/status").read_text())[1]) << 10


@case
def _():
    with Cluster(6, "--gateways", "6", memory_bytes=MEMORY_BYTES, replace_after_ms=3_600_000) as c:
        c.sql("CREATE TABLE r (meter BIGINT, ts TIMESTAMP, wh BIGINT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        leader = c.state()["ledger_leader"]
        away = max(node for node, it in c.nodes.items() if it["site"] != c.nodes[leader]["site"])
        others = [node for node in c.nodes if node != away]
        c.kill(away)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda producer: save(c, producer, others[producer % len(others)]), range(args.keys // EACH)))
        most = max(peak_bytes(c, node) for node in others)
        time.sleep(5)

        began, meter = time.monotonic(), FIRST_ID + 7 * (args.keys // 2)
        c.start(away)
        answer = until(lambda: (it := c.ask(f"SELECT sum(wh)::BIGINT FROM r WHERE meter = {meter}", away))[0] == 200 and it[1], 600)
        took = time.monotonic() - began
        demand(answer and answer["rows"] == [[meter % 1000]], f"it answers {answer}")
        fetched = [json.loads(line) for line in c.log(away).splitlines() if "files have been fetched" in line]
        print(f"{args.keys} keys: a node took at most {most >> 20} MiB; the first lookup came after {took:.1f} s;", *(f"{it['bytes'] >> 20} MiB of files took {it['took']}" for it in fetched))
        demand(most <= MEMORY_BYTES, "a node has passed its memory")
        demand(fetched and c.nodes[fetched[0]["lender"]]["site"] == c.nodes[away]["site"], f"it has fetched {fetched}")
