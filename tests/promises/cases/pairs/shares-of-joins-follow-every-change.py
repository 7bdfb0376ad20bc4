"""P17, P18, P20: a join to a table that is too large to travel stays right through each kind of change to it, through erasure and faults, and in looks back."""
# Nightly: it takes longer than a few seconds.
import random

from _pairs import SEED, answer_to, await_erasures, expect

from lab import Cluster, case, demand

CUSTOMERS, EVERY = 1_200_000, 4000


def walk(c, table, key):
    chance, earlier = random.Random(SEED), []
    c.sql(f"CREATE TABLE {table} (meter BIGINT {key}, plan INT, name TEXT)")
    for first in range(0, CUSTOMERS, 100_000):
        c.save(table, "bulk", first, "meter,plan,name\n" + "".join(f"{n},{n % 7},n{n}\n" for n in range(first, first + 100_000)))
    c.sql(f"CREATE TABLE r_{table} (meter BIGINT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
    plans, readings = {meter: meter % 7 for meter in range(0, CUSTOMERS, EVERY)}, []
    sql = f"SELECT coalesce(plan, -1), sum(wh), count(name) >= 0 FROM r_{table} LEFT JOIN {table} USING (meter) GROUP BY 1 ORDER BY 1"

    def check(when):
        for has_new_readings in (False, True):
            if has_new_readings:
                new = [(chance.randrange(0, CUSTOMERS + 9 * EVERY, EVERY), chance.randrange(1000)) for _ in range(60)] + [(0, 1), (CUSTOMERS, 1)]
                c.save(f"r_{table}", f"p{len(earlier) // 2 % 4}", len(earlier), "meter,ts,wh\n" + "".join(f"{meter},2026-01-01,{wh}\n" for meter, wh in new))
                readings.extend(new)
            sums = {}
            for meter, wh in readings:
                sums[plans.get(meter, -1)] = sums.get(plans.get(meter, -1), 0) + wh
            due = sorted([*line, True] for line in sums.items())
            expect(c, sql, due, when, chance.choice(["n0", "n0", "n1"]))
            earlier.append((answer_to(c, sql)["snapshot"], due))
        snapshot, due = chance.choice(earlier)
        status, answer = c.ask(sql, as_of=snapshot)
        demand(status in (410, 503) or status == 200 and answer["rows"] == due, f"{when}, as of {snapshot}, {table} gave {status} {answer}")

    for first in range(0, 3_000_000, 500_000):
        c.sql(f"INSERT INTO r_{table} SELECT 0, TIMESTAMP '2026-01-01' + n * interval '1 second', 0 FROM generate_series({first}, {first + 499_999}) AS n", timeout_ms=120_000)
    readings.append((0, 0))
    check("at first")
    assert "PartitionedJoin" in str(c.rows(f"EXPLAIN {sql}")), "the customers travel whole"
    meter = 0 if key else CUSTOMERS
    before = dict(plans)
    c.save(table, "desk", 1, f"meter,plan\n{meter},10\n")
    plans[meter] = 10
    check("after a batch")
    c.save(table, "desk", "2?replaces=desk/1", f"meter,plan\n{meter},11\n")
    plans[meter] = 11
    check("after a replacement")
    c.insist("DELETE", f"/v1/tables/{table}/batches/desk/2")
    plans = before
    check("after a retraction")
    c.kill("n3")
    c.sql(f"UPDATE {table} SET plan = 12 WHERE meter IN (0, {EVERY}, {9 * EVERY})")
    plans |= dict.fromkeys([0, EVERY, 9 * EVERY], 12)
    check("after an UPDATE without a worker")
    c.start("n3")
    c.sql(f"UPDATE {table} SET meter = {CUSTOMERS} WHERE meter = 0")
    plans[CUSTOMERS] = plans.pop(0)
    check("after a key has changed")
    c.sql(f"DELETE FROM {table} WHERE meter < {40 * EVERY}")
    plans = {meter: plan for meter, plan in plans.items() if meter >= 40 * EVERY}
    await_erasures(c)
    check("after a DELETE that was erased before anybody asked")
    with c.pg() as connection:
        connection.execute(f"BEGIN; INSERT INTO {table} VALUES (0, 13); ROLLBACK")
    c.sql(f"DROP TABLE {table}")
    c.sql(f"UNDROP TABLE {table}")
    check("after a rollback and an UNDROP")


@case
def _():
    with Cluster(6, erase_within_ms=20_000, memory_bytes=512 << 20) as c:
        walk(c, "plain", "")
        walk(c, "keyed", "PRIMARY KEY")
