"""docs/sql.md: a table that is too large to travel can be joined by equal keys, and each partition then fetches the rows of its own keys.
Here each meter has two readings, and a partition needs 13 MB of the customers' 52, where it may hold 48 MiB."""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand


@case
def main():
    with Cluster(12, memory_bytes=256 << 20) as c:
        c.sql("CREATE TABLE readings (meter BIGINT, district INT, ts TIMESTAMP) WITH (time_column = 'ts', cluster_by = 'district')")
        c.sql("CREATE TABLE customers (meter BIGINT, name TEXT)")
        for district in range(8):
            meters = range(district * 50_000, (district + 1) * 50_000)
            c.save("customers", f"c{district}", 1, "meter,name\n" + "".join(f"{meter},{meter:0128}\n" for meter in meters))
            for hour in range(2):
                c.save("readings", f"r{district}", hour, "meter,district,ts\n" + "".join(f"{meter},{district},2026-01-01 0{hour}:00:00\n" for meter in meters))
        _, answer = c.ask("SELECT count(*), max(name) FROM readings JOIN customers USING (meter)", timeout_ms=120_000)
        demand(answer.get("rows") == [[800_000, f"{399_999:0128}"]], f"the join gives {answer.get('rows', answer)}")
