"""Writers that correct rows until they expire and beyond, and readers of the views that outlive them. All their events are of kinds that begin with `lasting_`."""
from ..keyed import COLUMNS, METERS_OF_A_COHORT, condition_of, csv_of
from ..lasting import LASTING_TABLES, SOURCES, sql_of
from ..queries import HOUR
from ..record import now
from ..rows import DISTRICT_SHARES, NULL, SECOND
from .client import in_doubt
from .keys import STEP_S, KeyedClient, numbers_of

FUTURE = int(now()) * SECOND + 9000 * HOUR
HISTORY_S = 90  # Rows of this age had expired before any snapshot that is looked back at.
MOST_ROWS = 8
REPLAYS_AFTER_A_RESTORE = 40


class Chronicler(KeyedClient):
    pause_s = 0.25

    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.district = self.chance.randrange(len(DISTRICT_SHARES))
        self.saved = []

    def step(self):
        if len(self.saved) < 3 or self.chance.random() < 0.6:
            return self.save_new()
        old = self.chance.choice(self.saved[-self.pick({3: 3, 30: 6, 10**6: 1}):])
        self.pick({self.retract: 3, self.replay: 2, self.update: 3, self.delete: 2, self.erase: 1})(old)

    def save_new(self):
        table, tag, (cohort, _) = self.chance.choice(list(LASTING_TABLES)), next(self.shared.tags), self.place()
        newest, rows = int(now() // STEP_S) - self.pick({0: 5, 4: 2, 6: 2, 8: 1}), []
        for i in range(tag * MOST_ROWS, tag * MOST_ROWS + self.chance.randint(1, MOST_ROWS)):
            ts = FUTURE if self.chance.random() < 0.01 else (newest - self.pick({0: 5, 1: 2, 3: 1, 9: 1})) * STEP_S * SECOND
            version = self.chance.randrange(3) * 10**8 + i  # No two are equal, so the order of one snapshot's batches does not matter.
            rows.append([self.meter_of(cohort), ts, cohort, cohort % 2, self.district, version, tag, i, NULL, self.chance.randrange(10**5)])
        batch = self.record.add("lasting_batch", table=table, producer=self.name, seq=tag, rows=rows)
        if self.settle("lasting_save", "PUT", batch)["status"] == 200:
            self.saved.append(batch)

    def retract(self, batch):
        self.settle("lasting_retraction", "DELETE", batch)

    def replay(self, batch):
        self.try_once("lasting_save", "PUT", batch)

    def update(self, batch):
        row = dict(zip(COLUMNS, self.chance.choice(batch["rows"])))
        sql = f"UPDATE {batch['table']} SET was = b, b = {next(self.shared.tags)}, kwh = kwh + 0.001 WHERE meter = {row['meter']} AND i = {row['i']} RETURNING {', '.join(COLUMNS)}"
        with self.record.timed("lasting_update", table=batch["table"], meter=row["meter"], node=self.gateway()) as event:
            if answer := self.send(event, sql):
                event["rows"] = numbers_of(COLUMNS, answer["rows"])

    def delete(self, batch, kind="lasting_deletion", suffix=""):
        meter, ts, *_ = self.chance.choice(batch["rows"])
        where = [["meter", "=", meter], *self.chance.choice([[], [["ts", "<=", ts]], [["b", "=", batch["seq"]]]])]
        with self.record.timed(kind, table=batch["table"], meter=meter, where=where, node=self.gateway()) as event:
            if answer := self.send(event, f"DELETE FROM {batch['table']}{suffix} WHERE {condition_of(where)}"):
                event.update(count=answer["rows_affected"], through=answer["counted_through"])

    def erase(self, batch):
        self.delete(batch, "lasting_erasure", "_fine")


class Annalist(KeyedClient):
    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.snapshots = []

    def step(self):
        source, (cohort, _) = self.pick({"table": 3, "fine": 3, "coarse": 2, "merged": 1}), self.place()
        where = [[], [["cohort", ">=", cohort - 2], ["cohort", "<=", cohort + 1]], [["cohort", "=", cohort]]][self.pick({0: 1 if source == "fine" else 20, 1: 10, 2: 5})]
        options = self.pick({"": 12, "as_of": 2 * bool(self.snapshots), "cache": 1})
        options = {"as_of": self.chance.choice(self.snapshots[-30:])} if options == "as_of" else {"cache": False} if options else {}
        if "as_of" in options and source in ("table", "fine"):
            where = [["ts", ">=", int(now() - self.chance.uniform(10, 30)) * SECOND]]
            self.read(self.chance.choice(list(LASTING_TABLES)), source, [["ts", "<=", int(now() - HISTORY_S) * SECOND]], **options)
        if (event := self.read(self.chance.choice(list(LASTING_TABLES)), source, where, **options))["status"] == 200:
            self.snapshots.append(event["snapshot"])

    def read(self, table, source, where, node=None, **options):
        with self.record.timed("lasting_answer", table=table, source=source, where=where, node=node or self.gateway(), **options) as event:
            if answer := self.send(event, sql_of(table, source, where), **options):
                event.update(rows=numbers_of(SOURCES[source][1], answer["rows"]), is_complete=answer["complete"])
        return event

    def audit(self, nemesis):
        with self.record.timed("recovery", what="to read every view with a retention at the end") as event:
            event["ok"] = all(nemesis.within(30, lambda: self.read(table, source, [], gateway)["status"] == 200)
                              for gateway in self.stage.gateways() for table in LASTING_TABLES for source in SOURCES)
        with self.record.timed("recovery", what="to expire the rows of views with a retention") as event:
            old = [["ts", "<=", int(now() - 30) * SECOND]]
            event["ok"] = all(nemesis.within(self.outages_s() + 60, lambda: self.read(table, "table", old).get("rows") == []) for table in ("by_row", "by_key"))

    def outages_s(self):
        return sum(event["end"] - event["start"] for event in self.record.events if event["kind"] == "fault" and event["aim"] == "all")

    def read_restored(self, other, snapshot):
        """Neither the expiry there nor a replay may change a view."""
        for table in LASTING_TABLES:
            batches = {event["seq"]: event for event in self.record.events if event["kind"] == "lasting_batch"}
            saves = [event for event in self.record.events if event["kind"] == "lasting_save" and event["table"] == table and event.get("status") == 200]
            for save in saves[-REPLAYS_AFTER_A_RESTORE:]:
                other.call("PUT", self.batch_path(table, save["producer"], save["seq"]), csv_of(batches[save["seq"]]["rows"]), content_type="text/csv")
            for source in ("fine", "coarse", "merged"):
                rows = other.insist("POST", "/v1/query", {"sql": sql_of(table, source, [])})["rows"]
                self.record.add("lasting_answer", table=table, source=source, where=[], node="backup", status=200, is_complete=True, as_of=snapshot, snapshot=snapshot,
                                rows=numbers_of(SOURCES[source][1], rows))
