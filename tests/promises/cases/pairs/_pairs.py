"""What the cases share that try one feature against another."""
import datetime
import os
import random

from lab import demand, until

SEED = int(os.environ.get("SEED") or random.randrange(10**6))
TODAY = datetime.datetime.now(datetime.UTC).replace(tzinfo=None, minute=0, second=0, microsecond=0)
print(f"SEED={SEED}")


def hours_ago(hours):
    return TODAY - datetime.timedelta(hours=hours)


def answer_to(c, sql, node="n0", **options):
    return c.insist("POST", "/v1/query", {"sql": sql} | options, node=node)


def expect(c, sql, due, when, node="n0", **options):
    rows = answer_to(c, sql, node, **options)["rows"]
    demand(rows == due, f"{when}, {sql} gave {[row for row in rows if row not in due][:4]} for {[row for row in due if row not in rows][:4]}")


def await_rows(c, sql, due, seconds=120):
    if not until(lambda: answer_to(c, sql)["rows"] == due, seconds):
        raise RuntimeError(f"{sql} did not come to give {due}")


def await_erasures(c):
    await_rows(c, "SELECT 1 FROM system.erasures WHERE NOT done", [])


class Readings:
    """A table of meters, hours ago and values, with the rows that should count in it."""

    def __init__(self, c, name, is_keyed, options=""):
        self.c, self.name, self.is_keyed, self.chance = c, name, is_keyed, random.Random(f"{SEED}{name}")
        self.batches, self.expired_hours = {}, 10**6
        c.sql(f"CREATE TABLE {name} (meter BIGINT, ts TIMESTAMP, wh INT{', PRIMARY KEY (meter, ts)' * is_keyed}) WITH (time_column = 'ts'{options})")

    def send(self, producer, meters, *hours):
        rows = [(meter, hour, self.chance.randrange(10**5)) for meter in meters for hour in hours]
        seq = len(self.batches)
        reply = self.c.save(self.name, producer, seq, "meter,ts,wh\n" + "".join(f"{meter},{hours_ago(hour)},{wh}\n" for meter, hour, wh in rows))
        self.batches[producer, seq] = rows
        return reply["snapshot"]

    def retract(self, producer, seq):
        self.batches[producer, seq] = []
        return self.c.insist("DELETE", f"/v1/tables/{self.name}/batches/{producer}/{seq}")["snapshot"]

    def forget(self, is_gone):
        self.batches = {identity: [row for row in rows if not is_gone(*row[:2])] for identity, rows in self.batches.items()}

    def rows(self):
        rows = [row for rows in self.batches.values() for row in rows if row[1] < self.expired_hours]
        return list({row[:2]: row for row in rows}.values()) if self.is_keyed else rows


def with_history(c):
    """Makes the table `t`, which has the values 10 and 100, and the view `kept`, which also has an expired 1."""
    c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
    c.sql("CREATE MATERIALIZED VIEW kept WITH (retention = 'forever') AS SELECT meter, sum(wh) FROM t GROUP BY 1")
    for seq, hours in enumerate([200, 100, 1]):
        c.save("t", "p", seq, f"meter,ts,wh\n7,{hours_ago(hours)},{10**seq}\n")
    c.sql("ALTER TABLE t SET (retention = '150 hours')")
    await_rows(c, "SELECT sum(wh) FROM t", [[110]])
