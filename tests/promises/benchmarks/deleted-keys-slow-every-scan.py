"""Removing 1,000 or 100,000 readings of a million by their keys must not make later scans much dearer."""
import os
import time

from lab import Cluster, case, demand

METERS, TICKS = 347, 2880


@case
def _():
    with Cluster(3, memory_bytes=4 << 30) as c:
        def bill_ms(table):
            time.sleep(10)
            return min(c.sql(f"SELECT meter, sum(kwh) FROM {table} GROUP BY 1", cache=False)["stats"]["elapsed_ms"] for _ in range(9))

        for count in (1000, 100_000):
            table = f"readings_{count}"
            c.sql(f"CREATE TABLE {table} (meter BIGINT, ts TIMESTAMP, kwh DECIMAL(12,3)) WITH (time_column = 'ts')")
            c.sql(f"""INSERT INTO {table} SELECT m, TIMESTAMP '2018-11-01' + q * interval '15 minutes', (m * 37 + q * 11) % 97 * 0.025
                FROM generate_series(0, {TICKS - 1}) q, generate_series(0, {METERS - 1}) m ORDER BY 2, 1""")
            before = bill_ms(table)
            if not os.environ.get("CONTROL"):
                ticks = ((n % METERS, n % TICKS) for n in range(count))
                keys = ", ".join(f"({meter}, '2018-11-{1 + tick // 96:02} {tick % 96 // 4:02}:{tick % 4 * 15:02}')" for meter, tick in ticks)
                assert c.sql(f"DELETE FROM {table} WHERE (meter, ts) IN ({keys})")["rows_affected"] == count
            after = bill_ms(table)
            said = f"the sums by meter took {before:.1f} ms before a DELETE of {count} keys, and {after:.1f} ms after it"
            print(said)
            demand(after < 10 * before + 50, said)
