"""One statement corrects or removes 100,000 readings: by a list, by a subquery or by a join, with a key or without."""
# Nightly: it takes longer than a few seconds.
import datetime
import random
import time

from _pg import succeeds
from lab import Cluster, case, demand

METERS, TICKS, KEYS = 4000, 96, 100_000
FIRST_METER = 50_000_000_000_000


def body():
    midnight = datetime.datetime(2026, 1, 1)
    keys = [(FIRST_METER + 7919 * (at // TICKS), midnight + datetime.timedelta(minutes=15 * (at % TICKS))) for at in random.Random(1).sample(range(METERS * TICKS), 2 * KEYS)]
    listed = ", ".join(f"({meter}, '{ts}')" for meter, ts in keys[:KEYS])
    with Cluster(3, memory_bytes=4 << 30) as cluster, cluster.pg() as connection:
        connection.execute("SET statement_timeout = '10min'")

        def run(sql, count):
            began = time.monotonic()
            cursor = connection.execute(sql)
            given = cursor.fetchone()[0] if cursor.description else cursor.rowcount
            print(f"{time.monotonic() - began:6.2f} s  {sql[:90]}")
            demand(given == count, f"{given}, not {count}: {sql[:200]}")

        connection.execute("CREATE TABLE fixes (meter BIGINT, ts TIMESTAMP)")
        with connection.cursor().copy("COPY fixes FROM STDIN") as copy:
            copy.write("".join(f"{meter}\t{ts}\n" for meter, ts in keys[KEYS:]))
        for table, key in (("plain", ""), ("keyed", ", PRIMARY KEY (meter, ts)")):
            connection.execute(f"CREATE TABLE {table} (meter BIGINT, ts TIMESTAMP, kwh DECIMAL(9,3), volts DOUBLE PRECISION{key}) WITH (time_column = 'ts')")
            run(f"""INSERT INTO {table} SELECT {FIRST_METER} + 7919 * m, TIMESTAMP '{midnight}' + q * interval '15 minutes', 1, sin(m * q)
                    FROM generate_series(0, {METERS - 1}) m, generate_series(0, {TICKS - 1}) q""", METERS * TICKS)
            run(f"DELETE FROM {table} WHERE (meter, ts) IN ({listed})", KEYS)
            run(f"UPDATE {table} r SET kwh = 2 FROM fixes f WHERE f.meter = r.meter AND f.ts = r.ts", KEYS)
            run(f"MERGE INTO {table} r USING fixes f ON f.meter = r.meter AND f.ts = r.ts WHEN MATCHED THEN UPDATE SET kwh = kwh + 1 WHEN NOT MATCHED THEN INSERT VALUES (meter, ts)", KEYS)
            run(f"SELECT sum(kwh) FROM {table}", METERS * TICKS + KEYS)
            run(f"DELETE FROM {table} WHERE (meter, ts) IN (SELECT meter, ts FROM fixes)", KEYS)
            run(f"UPDATE {table} SET kwh = kwh * 5", METERS * TICKS - 2 * KEYS)
            run(f"SELECT sum(kwh) FROM {table}", 5 * (METERS * TICKS - 2 * KEYS))

            # So many rows are only counted, and must still not be deleted from under an UPDATE.
            connection.execute("BEGIN")
            run(f"DELETE FROM {table} WHERE meter > 0", METERS * TICKS - 2 * KEYS)
            cluster.sql(f"UPDATE {table} SET kwh = 0 WHERE meter = {FIRST_METER}")
            demand(not succeeds(connection, "COMMIT"), f"{table}: a DELETE has counted rows that were updated before it committed")


case(body)
