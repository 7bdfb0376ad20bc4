"""Joins to 40 million customers: one meter with its name takes 50 ms, and a new customer costs the next query under 100 ms.

Arguments: [--customers N] [--meters N] [--keyed] [--shuffled]. Each answer is checked."""
import argparse
import concurrent.futures
import statistics
import time

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from lab import Cluster, case, demand

parser = argparse.ArgumentParser()
parser.add_argument("--customers", type=int, default=40_000_000)
parser.add_argument("--meters", type=int, default=400_000)
parser.add_argument("--keyed", action="store_true")
parser.add_argument("--shuffled", action="store_true", help="the customers are not saved in the order of their ids")
args = parser.parse_args()

BATCH, EACH, HOURS = 200_000, 2_000, 12
rng = np.random.default_rng()
customers = rng.permutation(args.customers) if args.shuffled else np.arange(args.customers)
meters = rng.choice(args.customers, args.meters, replace=False)


def save(c, table, producer, seq, **columns):
    rows = pa.table(columns)
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), rows.schema) as stream:
        stream.write_table(rows)
    c.insist("PUT", f"/v1/tables/{table}/batches/{producer}/{seq}", sink.getvalue().to_pybytes(), content_type="application/vnd.apache.arrow.stream")


def sign_up(c, seq):
    ids = customers[seq * BATCH:][:BATCH]
    names = pc.binary_join_element_wise("customer", pa.array(ids * 7919 % 10**8).cast(pa.string()), " ")
    save(c, "customers", f"crm{seq % 4}", seq, meter=ids, name=names, plan=pa.array(["flat", "night"]).take(ids % 2))


def read(c, collector):
    meter, hour = (it.ravel() for it in np.meshgrid(meters[collector * EACH:][:EACH], np.arange(HOURS)))
    for table, more in ("readings", 0), ("forecasts", 1):
        save(c, table, f"c{collector}", 0, meter=meter, ts=pa.array(hour * 3600 * 10**6, pa.timestamp("us")), wh=meter % 100 + more)


def timed(c, label, questions, before=lambda nth: None):
    """Asks some queries, each with a test of its rows, and gives the median of their milliseconds."""
    took, moved = [], []
    for nth, (sql, is_right) in enumerate(questions):
        before(nth)
        began = time.monotonic()
        answer = c.sql(sql)
        took.append(1000 * (time.monotonic() - began))
        moved.append(answer["stats"]["bytes_moved"])
        assert is_right(answer["rows"]), f"{sql} gave {answer['rows'][:5]}"
    print(f"{label}: {statistics.median(took):.0f} ms, at worst {max(took):.0f}; {statistics.median(moved) / 1000:.1f} KB", flush=True)
    return statistics.median(took)


@case
def _():
    with Cluster(6) as c, concurrent.futures.ThreadPoolExecutor(4) as pool:
        c.sql(f"CREATE TABLE customers (meter BIGINT {'PRIMARY KEY' * args.keyed}, name TEXT, plan TEXT)")
        for table in "readings", "forecasts":
            c.sql(f"CREATE TABLE {table} (meter BIGINT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        list(pool.map(lambda seq: sign_up(c, seq), range(-(-args.customers // BATCH))))
        list(pool.map(lambda collector: read(c, collector), range(args.meters // EACH)))
        time.sleep(20)

        joined, total = "FROM readings r JOIN customers c USING (meter)", int((meters % 100).sum()) * HOURS
        adds_up = lambda rows: sum(row[1] for row in rows) == total  # noqa: E731
        timed(c, "the bill", [(f"SELECT name, sum(wh) {joined} GROUP BY 1", adds_up)])
        one = timed(c, "one meter with its name", [
            (f"SELECT name, sum(wh) {joined} WHERE r.meter = {it} GROUP BY 1", [[f"customer {it * 7919 % 10**8}", it % 100 * HOURS]].__eq__)
            for it in map(int, meters[:15])
        ])
        by_plan = (f"SELECT plan, sum(wh) {joined} GROUP BY 1", adds_up)
        timed(c, "by plan, at first", [by_plan])
        new = timed(c, "after a new customer", [by_plan] * 9, lambda nth: c.sql(f"INSERT INTO customers VALUES ({args.customers + nth}, 'new', 'flat')"))
        timed(c, "after a change of plan", [by_plan] * 5, lambda nth: c.sql(f"UPDATE customers SET plan = 'other' WHERE meter = {meters[nth]}"))
        timed(c, "readings with forecasts", [("SELECT sum(f.wh - r.wh) FROM readings r JOIN forecasts f USING (meter, ts)", [[args.meters * HOURS]].__eq__)])
        demand(one <= 50 and new < 100, f"one meter takes {one:.0f} ms, and a new customer costs {new:.0f}")
