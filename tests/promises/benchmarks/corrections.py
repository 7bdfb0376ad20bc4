"""What one write through SQL costs, in a table of 384,000 readings with a key and in one without.

    tests/promises/run tests/promises/benchmarks/corrections.py [WORD...]     # all lines, or those with these words
"""
import datetime
import decimal
import pathlib
import random
import sys
import time

from lab import Cluster

METERS, TICKS = 4000, 96
MIDNIGHT = datetime.datetime(2026, 1, 1)
KWH = decimal.Decimal("0.125")


def cpu_seconds():
    """Of the nodes and their sandboxes, which are the only other processes here."""
    ticks = 0
    for stat in pathlib.Path("/proc").glob("[0-9]*/stat"):
        name, fields = stat.read_text().rsplit(")", 1)
        ticks += 0 if "python" in name else sum(map(int, fields.split()[11:15]))
    return ticks / 100


def measure(name, count, work):
    if all(word in name for word in sys.argv[1:]):
        cpu, began = cpu_seconds(), time.monotonic()
        work(count)
        print(f"{name:48} {(time.monotonic() - began) / count * 1e3:8.3f} ms {(cpu_seconds() - cpu) / count * 1e3:8.3f} ms of CPU")


def main():
    draw = random.Random()

    def key(day=0):
        return draw.randrange(METERS), MIDNIGHT + datetime.timedelta(days=day, minutes=15 * draw.randrange(TICKS))

    with Cluster(3, memory_bytes=4 << 30) as cluster, cluster.pg() as db:
        for table, constraint in (("plain", ""), ("keyed", ", PRIMARY KEY (meter, ts)")):
            if sys.argv[1:] and sys.argv[1] in ("plain", "keyed") and sys.argv[1] != table:
                continue
            db.execute(f"CREATE TABLE {table} (meter BIGINT, ts TIMESTAMP, kwh DECIMAL(9,3){constraint}) WITH (time_column = 'ts')")
            db.execute(f"""INSERT INTO {table} SELECT m, TIMESTAMP '{MIDNIGHT}' + q * interval '15 minutes', 1
                           FROM generate_series(0, {METERS - 1}) m, generate_series(0, {TICKS - 1}) q""")
            insert = f"INSERT INTO {table} VALUES (%s, %s, %s)"
            upsert = f"{insert} ON CONFLICT (meter, ts) DO UPDATE SET kwh = excluded.kwh"
            update = f"UPDATE {table} SET kwh = kwh + 1 WHERE meter = %s AND ts = %s"
            measure(f"{table}: executemany, for each row", 2000 if constraint else 10_000,
                    lambda count: db.cursor().executemany(insert, [(meter, key(1)[1], KWH) for meter in range(count)]))
            measure(f"{table}: INSERT of a row", 50, lambda count: [db.execute(insert, (meter, key(2)[1], KWH)) for meter in range(count)])
            measure(f"{table}: UPDATE of a row", 50, lambda count: [db.execute(update, key()) for _ in range(count)])
            if constraint:
                measure(f"{table}: upsert of a row", 50, lambda count: [db.execute(upsert, (*key(), KWH)) for _ in range(count)])


main()
