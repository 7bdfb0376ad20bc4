"""Rival writers of the same keys, and their readers. All their events are of kinds that begin with `keyed_`."""
import json
import re
import time

import psycopg
import pyarrow.parquet as parquet

from ..keyed import COLUMNS, EDITED, EDITORS, EVERY_ROW, KEYS, METERS_OF_A_COHORT, VIEW, condition_of, csv_of, outputs_of, sql_of
from ..queries import HOUR
from ..record import now
from ..rows import DISTRICT_SHARES, NULL, SECOND, literal, typed, untyped
from .client import QUERY_TIMEOUT_MS, Client, as_in_json, in_doubt, outcome_of

FIRST_TIME = 1_700_000_000 * SECOND
STEP_S = 3
STEPS_OF_A_COHORT = 8
RETRACTIONS_AFTER_A_RESTORE = 25
RETRIES_AFTER_A_LOSS = 60


def numbers_of(columns, rows):
    return [[untyped(column, value) for column, value in zip(columns, row, strict=True)] for row in rows]


class KeyedClient(Client):
    pause_s = 0.2

    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.began = time.monotonic()

    def place(self, odd=None):
        """A cohort and a step, which are mostly the newest."""
        newest = int((time.monotonic() - self.began) / STEP_S)
        step = newest if self.chance.random() < 0.8 else self.chance.randint(0, newest)
        era = max(0, step // STEPS_OF_A_COHORT - self.pick({0: 9, 1: 1}))
        return 2 * era + (self.chance.randrange(2) if odd is None else odd), step

    def meter_of(self, cohort, among=METERS_OF_A_COHORT):
        return cohort * METERS_OF_A_COHORT + self.chance.randrange(among)

    def time_of(self, table, step):
        if table == "recent":
            return int(now() // STEP_S - self.pick({0: 6, 1: 2, 3: 1, 6: 1, 8: 1})) * STEP_S * SECOND
        return FIRST_TIME + (step - self.pick({0: 6, 1: 2, 2: 1, 5: 1})) * 5 * HOUR

    def new_row(self, table, meter, step, district, tag, i=0):
        cohort = meter // METERS_OF_A_COHORT
        return [meter, self.time_of(table, step), cohort, cohort % 2, district, self.chance.choice([NULL, 1, 1, 2, 2, 3]), tag, i, NULL, self.chance.randrange(10**5)]

    def send(self, event, sql, **options):
        event["sql"] = sql
        if data := self.request(event, "POST", "/v1/query", json.dumps({"sql": sql, "timeout_ms": QUERY_TIMEOUT_MS} | options))[0]:
            answer = json.loads(data)
            event["snapshot"] = answer["snapshot"]
            return answer

    def try_once(self, kind, method, batch):
        path = self.batch_path(batch["table"], batch["producer"], batch["seq"])
        with self.record.timed(kind, table=batch["table"], producer=batch["producer"], seq=batch["seq"], node=self.any_node()) as event:
            if data := self.request(event, method, path, csv_of(batch["rows"]) if method == "PUT" else None, {"Content-Type": "text/csv"})[0]:
                event.update(json.loads(data))
        return event

    def settle(self, kind, method, batch):
        for _ in self.attempts():
            if not in_doubt(event := self.try_once(kind, method, batch)):
                return event

    def look(self, table, query, kind="keyed_answer", **options):
        with self.record.timed(kind, table=table, asked=query, node=self.gateway(), **options) as event:
            if answer := self.send(event, sql_of(table, query), **options):
                event.update(rows=numbers_of(outputs_of(query), answer["rows"]), is_complete=answer["complete"])
        return event


class Corrector(KeyedClient):
    """A producer. Its meters are mostly in its own district, and its rivals send the same ones in theirs."""

    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.district = self.chance.randrange(len(DISTRICT_SHARES))
        self.saved = []

    def step(self):
        if self.saved and self.chance.random() < 0.2:
            old = self.chance.choice(self.saved[-self.chance.choice([4, 10**6]):])
            return self.settle("keyed_retraction", "DELETE", old) if self.chance.random() < 0.7 else self.settle("keyed_save", "PUT", old)
        if self.chance.random() < 0.1:
            self.district = self.chance.randrange(len(DISTRICT_SHARES))
        table, tag, rows = self.pick(dict(zip(KEYS, (4, 4, 2, 2, 2, 1)))), next(self.shared.tags), []
        for _ in range(self.pick({1: 3, 2: 1, 4: 1})):
            cohort, step = self.place()
            district = self.district if self.chance.random() < 0.8 else self.chance.randrange(len(DISTRICT_SHARES))
            for _ in range(self.chance.randint(1, 8)):
                rows.append(self.new_row(table, self.meter_of(cohort), step, district, tag, len(rows)))
        batch = self.record.add("keyed_batch", table=table, producer=self.name, seq=tag, rows=rows)
        if (save := self.settle("keyed_save", "PUT", batch))["status"] == 200:
            self.look(table, {"where": [["meter", "=", rows[0][0]]]})
            self.list_ties(table, save["snapshot"])
            self.saved.append(batch)

    def list_ties(self, table, snapshot):
        """Only a listing tells the order of the batches of one snapshot."""
        for _ in self.attempts():
            with self.record.timed("keyed_listing", table=table, of=snapshot, node=self.gateway()) as event:
                if data := self.request(event, "GET", f"/v1/tables/{table}/batches?snapshot={snapshot}&after={snapshot - 1}")[0]:
                    event["lines"] = list(map(json.loads, data.splitlines()))
            if not in_doubt(event):
                return


class Editor(KeyedClient):
    """Counts up and inserts by SQL, at a few meters for which its rivals race too."""
    last_mark = 0

    def step(self):
        table, tag = self.chance.choice(EDITED), next(self.shared.tags)
        cohort, step = self.place(odd=1)
        meter = self.meter_of(cohort, among=self.chance.choice([2, METERS_OF_A_COHORT]))
        row = self.new_row(table, meter, step, self.chance.randrange(len(DISTRICT_SHARES)), tag)
        where = [["meter", "=", meter], *self.chance.choice([[], [["ts", "=", row[1]]], [["ts", "<=", row[1]]], [["district", "=", row[4]]]])]
        if self.chance.random() < 0.1:
            return self.delete(table, meter, where)
        columns, values = ", ".join(COLUMNS), ", ".join(literal(typed(*cell)) for cell in zip(COLUMNS, row))
        count_up = f"SET was = t.b, b = {tag}, kwh = t.kwh + 0.001" + self.chance.choice(["", f", district = 'd{row[4]}'"])
        insert, key = f"INSERT INTO {table} AS t ({columns}) VALUES ({values})", KEYS[table]
        form, sql = self.chance.choice(list({
            "UPDATE": f"UPDATE {table} AS t {count_up} WHERE {condition_of(where)}",
            "INSERT": insert,
            "DO NOTHING": f"{insert} ON CONFLICT DO NOTHING",
            "DO UPDATE": f"{insert} ON CONFLICT ({', '.join(key)}) DO UPDATE {count_up}",
            "MERGE": f"MERGE INTO {table} t USING (SELECT {meter}::BIGINT AS meter, {literal(typed('ts', row[1]))}::TIMESTAMP AS ts) s "
                     f"ON {' AND '.join(f't.{column} = s.{column}' for column in key)} "
                     f"WHEN MATCHED THEN UPDATE {count_up} WHEN NOT MATCHED THEN INSERT ({columns}) VALUES ({values})",
        }.items()))
        sql += f" RETURNING {', '.join(f't.{column}' for column in COLUMNS)}"
        with self.record.timed("keyed_write", table=table, meter=meter, form=form, row=row, node=self.gateway(), sql=sql) as event:
            if self.chance.random() < 0.25:
                self.transact(event, sql)
            elif answer := self.send(event, sql):
                event["rows"] = numbers_of(COLUMNS, answer["rows"])

    def transact(self, event, sql):
        """It dawdles between its read and its COMMIT, so that rivals get in between."""
        self.new_marks()
        if not (connection := self.connect(event["node"])):
            return event.update(status=503, code="unavailable")
        is_committing = False
        try:
            connection.execute(f"BEGIN ISOLATION LEVEL {self.chance.choice(['READ COMMITTED', 'REPEATABLE READ'])}")
            rows = numbers_of(COLUMNS, [map(as_in_json, row) for row in connection.execute(sql).fetchall()])
            connection.execute(f"INSERT INTO {self.name} VALUES (1)")
            time.sleep(self.chance.uniform(0, 0.5))
            is_committing = True
            connection.execute("COMMIT")
        except psycopg.Error as error:
            outcome = {"status": 409, "code": "conflict"} if error.sqlstate == "23505" else outcome_of(error)
            return event.update(outcome if is_committing or outcome["status"] else {"status": 503, "code": "unavailable"})
        finally:
            connection.close()
        if len(marks := self.new_marks()) == 1:
            event.update(status=200, snapshot=marks[0], rows=rows, is_transaction=True)
        else:  # An earlier COMMIT whose outcome was unknown has been made meanwhile.
            event.update(status=500, code="in_doubt")

    def new_marks(self):
        for _ in self.attempts():
            with self.record.timed("chore", node=self.gateway()) as event:
                data, _ = self.request(event, "GET", f"/v1/tables/{self.name}/batches?after={self.last_mark}")
            if data is not None:
                marks = [json.loads(line)["snapshot"] for line in data.splitlines()]
                self.last_mark = max(marks, default=self.last_mark)
                return marks

    def delete(self, table, meter, where):
        with self.record.timed("keyed_deletion", table=table, meter=meter, where=where, node=self.gateway()) as event:
            if answer := self.send(event, f"DELETE FROM {table} WHERE {condition_of(where)}"):
                event.update(count=answer["rows_affected"], through=answer["counted_through"])


class Biller(KeyedClient):
    """Repeats a few aggregates, which caches and views serve, and looks meters up, some before they exist."""
    pause_s = 0.1

    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.snapshots = []
        self.connection = None

    def step(self):
        table = self.chance.choice(list(KEYS))
        cohort, step = self.place()
        meter = self.meter_of(cohort + self.pick({0: 4, 2: 1}))
        if self.chance.random() < 0.15:
            return self.look_up_by_postgres(table, meter)
        query = self.chance.choice([
            VIEW, VIEW | {"names_the_view": True},
            {"where": [["odd", "=", 0]], "keys": ["district"], "measures": ["count", "sum"]},
            {"where": [["odd", "=", 0]], "keys": ["ts"], "measures": ["count", "sum", "min"]},
            {"where": [], "keys": ["meter"], "measures": ["count", "sum"]},
            {"where": [["district", "=", self.chance.randrange(3)]], "keys": ["cohort"], "measures": ["count", "sum"]},
            {"where": [["ts", ">=", self.time_of(table, step)]], "keys": ["cohort"], "measures": ["count", "sum"]},
            {"where": [["meter", "=", meter]], "keys": ["meter", "district"], "measures": ["count", "sum"]},
            {"where": [["meter", "=", meter]]},
            {"where": [["meter", "=", meter], ["ts", ">=", self.time_of(table, step)]]},
            {"where": [["cohort", "=", cohort], ["version", "=", 1]]},
        ])
        if table == "recent" and "ts" not in outputs_of(query):
            query = query | {"keys": [*query["keys"], "ts"], "names_the_view": False}
        options = self.pick({"": 12, "as_of": 4 * bool(self.snapshots), "cache": 1})
        options = {"as_of": self.chance.choice(self.snapshots[-self.chance.choice([10, 10**6]):])} if options == "as_of" else {"cache": False} if options else {}
        if (event := self.look(table, query, **options))["status"] == 200:
            self.snapshots.append(event["snapshot"])

    def look_up_by_postgres(self, table, meter):
        self.connection = connection = self.connection or self.connect(self.gateway())
        if not connection:
            return
        sql = f"{sql_of(table, EVERY_ROW)} WHERE meter = %s"
        connection.notices.clear()
        with self.record.timed("keyed_answer", table=table, asked={"where": [["meter", "=", meter]]}, node=connection.node, sql=sql) as event:
            try:
                rows = connection.execute(sql, [meter], prepare=True).fetchall()
            except psycopg.Error as error:
                event.update(outcome_of(error))
                self.connection = connection.close()
                return
            message, = [message for message, _ in connection.notices if "snapshot" in message]
            event.update(status=200, is_complete=True, snapshot=int(re.search(r"snapshot (\d+)", message)[1]),
                         rows=numbers_of(COLUMNS, [map(as_in_json, row) for row in rows]))

    def audit(self, nemesis):
        with self.record.timed("recovery", what="to read every keyed table at the end") as event:
            event["ok"] = all(nemesis.within(30, lambda: self.look(table, query)["status"] == 200)
                              for table in KEYS for query in (EVERY_ROW, VIEW, VIEW | {"names_the_view": True}))

    def add_copy(self, table, query, snapshot, rows, promise, **fields):
        self.record.add("keyed_answer", table=table, asked=query, node="backup", status=200, is_complete=True, as_of=snapshot, snapshot=snapshot,
                        rows=numbers_of(outputs_of(query), rows), also_tests=promise, **fields)

    def read_backup(self, folder, snapshot):
        def rows_of(paths):
            return [row for path in paths for row in parquet.read_table(path, columns=list(COLUMNS)).to_pylist()]

        for table, key in KEYS.items():
            # The files with all versions are in the ledger's order. A key with versions in two partitions would count twice here.
            winners, files = {}, (folder / "tables" / table / "versions").glob("*.parquet")
            for (partition, *_), path in sorted(([*map(int, re.findall(r"\d+", path.name)[:4])], path) for path in files):
                for row in rows_of([path]):
                    place, rank = (partition, *(row[it] for it in key)), (row["version"] is not None, row["version"]) * (table == "versioned")
                    if place not in winners or winners[place][0] <= rank:
                        winners[place] = rank, row
            rows = rows_of((folder / "tables" / table).glob("*.parquet")) + [row for _, row in winners.values()]
            self.add_copy(table, EVERY_ROW, snapshot, [[as_in_json(row[column]) for column in COLUMNS] for row in rows], 53)

    def read_restored(self, other, snapshot):
        """Replays there must change nothing, and retractions must bring back the rows that they would have here."""
        for table in (*EDITED, "collected", "keyless"):
            batches = [event for event in self.record.events if event["kind"] == "keyed_batch" and event["table"] == table]
            retracted = {event["seq"] for event in self.record.events if event["kind"] == "keyed_retraction"}
            kept = [batch for batch in batches if batch["seq"] not in retracted]
            for batch in self.chance.sample(batches, min(len(batches), RETRACTIONS_AFTER_A_RESTORE)):
                other.save(table, batch["producer"], batch["seq"], csv_of(batch["rows"]))
            for less in ([], self.chance.sample(kept, min(len(kept), RETRACTIONS_AFTER_A_RESTORE))):
                for batch in less:
                    other.insist("DELETE", self.batch_path(table, batch["producer"], batch["seq"]))
                for query in (EVERY_ROW, VIEW | {"names_the_view": True}):
                    rows = other.insist("POST", "/v1/query", {"sql": sql_of(table, query)})["rows"]
                    self.add_copy(table, query, snapshot, rows, 54, less=[batch["seq"] for batch in less])

    def retry_after_a_loss(self, nemesis):
        """A retry must save the parts that were given up, and no others."""
        for table in (*EDITED, "collected"):
            batches = [event for event in self.record.events if event["kind"] == "keyed_batch" and event["table"] == table]
            for batch in self.chance.sample(batches, min(len(batches), RETRIES_AFTER_A_LOSS)):
                nemesis.within(10, lambda: not in_doubt(self.try_once("keyed_retry", "PUT", batch)))
            with self.record.timed("recovery", what="to read a keyed table after a give-up") as event:
                event["ok"] = nemesis.within(30, lambda: self.look(table, EVERY_ROW, kind="keyed_remains")["status"] == 200)


def clients_of(shared):
    return [*(Corrector(shared, f"corrector-{n}") for n in range(4)), *(Editor(shared, name) for name in EDITORS),
            *(Biller(shared, f"biller-{n}") for n in range(2))]
