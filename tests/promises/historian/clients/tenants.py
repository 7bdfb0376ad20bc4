"""Rivals that write through their search paths, while a migrator changes columns and retentions. All their events are of kinds that begin with `tenant_`.

A write has `effects`, each a schema, a table, an id and what it adds to that row's `wh`. `ages` has an entry for each new bill.
"""
import datetime
import functools
import time

import psycopg

from ..tenants import AGES, COUNTERS, FIRST_WH, RETENTIONS, TENANTS, declarations, purges
from .client import Client, in_doubt, outcome_of

ROUND_S = 15
WRITERS = 3
SLOWLY = "(SELECT count(DISTINCT md5(g::text)) FROM generate_series(1, 30000) g) > 0"
INCREMENTS = (
    "UPDATE totals SET wh = wh + 1 WHERE id = %s",
    "INSERT INTO totals VALUES (%s, 0) ON CONFLICT (id) DO UPDATE SET wh = totals.wh + 1",
    f"INSERT INTO totals SELECT id, wh + 1 FROM totals WHERE id = %s AND {SLOWLY} ON CONFLICT (id) DO UPDATE SET wh = excluded.wh",
    "MERGE INTO totals t USING (SELECT %s::bigint AS id) s ON s.id = t.id WHEN MATCHED THEN UPDATE SET wh = t.wh + 1",
)


class Landlord(Client):
    """Plays one round in each step, and leaves nothing behind."""
    pause_s = 1

    def step(self):
        nth = next(self.seqs)
        schemas, bills = [f"{tenant}_{nth}" for tenant in TENANTS], []
        self.arrange(declarations, schemas)
        kinds = [*[Tenant] * WRITERS, Migrator, Inspector]
        players = [kind(self.shared, f"tenant-{nth}-{place}", schemas, bills) for place, kind in enumerate(kinds)]
        self.at_once(*(functools.partial(player.play, time.monotonic() + ROUND_S) for player in players))
        for _ in self.attempts():
            if players[-1].step()["status"] == 200:
                break
        for player in players:
            player.hang_up()
        self.arrange(purges, schemas)

    def arrange(self, statements, schemas):
        for sql in (sql for schema in schemas for sql in statements(schema)):
            event = self.insist(sql)
            self.record.add("command", promises=[45], what="to make or purge a tenant's tables", sql=sql, ok=event["status"] == 200, state=event.get("message"))


class Player(Client):
    connection = None

    def __init__(self, shared, name, schemas, bills):
        super().__init__(shared, name)
        self.schemas = schemas
        self.bills = bills  # the schema and id of each that a rival has sent

    def play(self, deadline):
        while time.monotonic() < deadline and not self.shared.stopping.wait(self.chance.uniform(0, 2 * self.pause_s)):
            self.step()

    def hang_up(self):
        if self.connection:
            self.connection.close()
        self.connection = None

    def transact(self, kind, body, isolation, **fields):
        with self.record.timed(kind, node=self.connection.node if self.connection else self.gateway(), isolation=isolation, outcome="none", **fields) as event:
            self.connection = self.connection or self.connect(event["node"])
            if not self.connection:
                event.update(status=0, code="no_reply")
                return event
            try:
                self.connection.execute(f"BEGIN ISOLATION LEVEL {isolation}")
                body(event)
                event["outcome"] = "unknown"
                self.connection.execute("COMMIT")
                event.update(outcome="committed", status=200)
            except psycopg.Error as error:
                event.update(outcome_of(error))
                if event["code"] not in ("no_reply", "in_doubt"):
                    event["outcome"] = "none"
                self.hang_up()
        return event

    def execute(self, event, schema, sql, *values):
        event["sql"] = sql
        self.connection.execute(f"SET LOCAL search_path = {schema}")
        return self.connection.execute(sql, values or None)


class Tenant(Player):
    pause_s = 0.4

    def step(self):
        body = self.pick({self.insert: 3, self.copy: 1, self.save_batch: 2, self.update: 2 * bool(self.bills), self.increment: 6})
        if body == self.save_batch:
            return body()
        self.transact("tenant_write", body, self.chance.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]), effects=[], ages=[])

    def new_bill(self, event, schema):
        number, age = next(self.shared.tenant_ids), self.chance.choice(AGES)
        event["effects"].append([schema, "bills", number, FIRST_WH])
        event["ages"].append(age)
        self.bills.append((schema, number))
        return number, age and datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=age), FIRST_WH

    def insert(self, event):
        for schema in self.chance.sample(self.schemas, self.chance.randint(1, 2)):
            self.execute(event, schema, "INSERT INTO bills (id, ts, wh) VALUES (%s, %s, %s)", *self.new_bill(event, schema))

    def copy(self, event):
        schema = self.chance.choice(self.schemas)
        self.connection.execute(f"SET LOCAL search_path = {schema}")
        with self.connection.cursor().copy("COPY bills (id, ts, wh) FROM STDIN") as copy:
            copy.write_row(self.new_bill(event, schema))

    def save_batch(self):
        schema = self.chance.choice(self.schemas)
        with self.record.timed("tenant_write", node=self.any_node(), effects=[], ages=[], outcome="unknown") as event:
            number, ts, wh = self.new_bill(event, schema)
            self.request(event, "PUT", self.batch_path(f"{schema}.bills", self.name, number), f"id,ts,wh\n{number},{ts.isoformat() if ts else ''},{wh}\n", {"Content-Type": "text/csv"})
            event["outcome"] = "committed" if event["status"] == 200 else "unknown" if in_doubt(event) else "none"

    def update(self, event):
        schema, number = self.chance.choice(self.bills)
        event["effects"].append([schema, "bills", number, self.execute(event, schema, "UPDATE bills SET wh = wh + 1 WHERE id = %s", number).rowcount])

    def increment(self, event):
        schema, counter = self.schemas[self.pick({0: 5, 1: 1})], COUNTERS[self.pick({0: 5, 1: 1})]
        event["effects"].append([schema, "totals", counter, 1])
        self.execute(event, schema, self.chance.choice(INCREMENTS), counter)


class Migrator(Player):
    pause_s = 0.5

    def step(self):
        schema, new = self.chance.choice(self.schemas), f"added_{next(self.seqs)}"
        if self.chance.random() < 0.35:
            source, days = self.pick({"bills": 3, "days": 1}), self.chance.choice(RETENTIONS)
            kind, retention = "TABLE" if source == "bills" else "MATERIALIZED VIEW", f"{days} days" if days else "forever"
            return self.migrate(schema, [f"ALTER {kind} {source} SET (retention = '{retention}')"], source=source, days=days)
        type_name = self.chance.choice(["INT", "BIGINT", "DECIMAL(12,0)"])
        self.migrate(schema, self.chance.choice([
            [f"ALTER TABLE bills ADD COLUMN {new} BIGINT", f"UPDATE bills SET {new} = wh", "ALTER TABLE bills DROP COLUMN wh", f"ALTER TABLE bills RENAME COLUMN {new} TO wh"],
            [f"ALTER TABLE bills ALTER unit TYPE {type_name}, ALTER wh TYPE {type_name} USING wh * unit"],
            [f"ALTER TABLE {self.chance.choice(['bills', 'totals'])} ALTER wh TYPE {type_name}"],
            [f"ALTER TABLE bills ADD COLUMN {new} INT NOT NULL DEFAULT 1"],
        ]))

    def migrate(self, schema, statements, **fields):
        def body(event):
            for sql in statements:
                self.execute(event, schema, sql)
            time.sleep(self.chance.choice([0, 0.2]))
        self.transact("tenant_change", body, "READ COMMITTED", schema=schema, **fields)


class Inspector(Player):
    """Reads everything at one snapshot, which has often been overtaken by then. Each row is its id, its `wh` or its count, and what should be ones."""
    pause_s = 0.2

    def step(self):
        def body(event):
            for source in ("totals", "bills", "days"):
                for schema in self.schemas:
                    cursor = self.execute(event, schema, f"SELECT * FROM {source}")
                    rows = [dict(zip((column.name for column in cursor.description), row)) for row in cursor]
                    event["tables"].append([schema, source, [self.line_of(row) for row in rows]])
                time.sleep(self.chance.choice([0, 0, 0.4]))
        return self.transact("tenant_answer", body, "REPEATABLE READ", tables=[])

    @staticmethod
    def line_of(row):
        values = [row["id"], row.get("n", row.get("wh")), *(value for name, value in row.items() if name == "unit" or name.startswith("added_"))]
        return [None if value is None else int(value) for value in values]
