"""The writers and readers of the fleet's tables. All their events are of kinds that begin with `fleet_`.

Each reading has one writer, which settles a change before it makes the next. So no two changes of a reading share a snapshot.
"""
import datetime
import itertools
import json
import re

import psycopg
import pyarrow as pa
import pyarrow.csv

from ..fleet import CENSUSES, DASHBOARDS, FIRST_TICKS, LEAVERS_ONE_IN, LOOKUPS, METERS, SCANS, arrow_of, columns_of, id_of, lines_of, naive, sql_of
from ..rows import DISTRICT_SHARES
from .client import Abandoned, Client, in_doubt, outcome_of

COLLECTORS = 4
STREETS = (50, 150, 300, 500, 1000, 2000, 2000, 4000)  # The meters of one collector's producers.
THRONG = 200
SCAN_TIMEOUT_MS = 10_000
SCAN_PATIENCE_S = 14
FINAL_QUERIES = [*({"name": name, "table": "metered"} for name in CENSUSES), {"name": "a census", "table": "planned"}, {"name": "hours from a view"}]


def lines_in(answer):
    rows = answer["rows"]
    for place in (place for place, column in enumerate(answer["columns"]) if column["type"].startswith("TIMESTAMP")):
        for row in rows:
            row[place] = row[place] and naive(row[place])
    return lines_of(rows)


class Writer(Client):
    pause_s = 1

    def district(self):
        return self.pick(dict(enumerate(DISTRICT_SHARES)))

    def send(self, producer, meters, ticks=(0, 1), district=0, one_in=1, order="time", **options):
        batch = self.record.add("fleet_batch", table=self.table, producer=producer, seq=next(self.shared.fleet_tags), meters=meters, ticks=ticks,
                                district=district, one_in=one_in, order=order, options=options)
        self.settle("PUT", batch)
        return batch

    def body_of(self, batch):
        rows, sink = arrow_of(columns_of(batch)), pa.BufferOutputStream()
        if self.chance.random() < 0.3:
            pyarrow.csv.write_csv(rows, sink)
            return sink.getvalue().to_pybytes(), {"Content-Type": "text/csv"}
        with pa.ipc.new_stream(sink, rows.schema) as stream:
            stream.write_table(rows)
        return sink.getvalue().to_pybytes(), {"Content-Type": "application/vnd.apache.arrow.stream"}

    def settle(self, method, batch):
        """A producer mostly keeps to one node, which then has what it needs to code a delta."""
        kind, body, options = ("fleet_save", self.body_of(batch), batch["options"]) if method == "PUT" else ("fleet_retraction", (), {})
        members = self.stage.members()
        node = members[batch["meters"][0] // 50 % len(members)]
        for _ in self.attempts():
            with self.record.timed(kind, table=self.table, producer=batch["producer"], seq=batch["seq"], node=node) as event:
                if data := self.request(event, method, self.batch_path(self.table, batch["producer"], batch["seq"], **options), *body)[0]:
                    event.update(json.loads(data))
            if not in_doubt(event):
                return
            node = self.any_node()

    def delete(self, nth):
        """No row of that meter is sent afterwards, so a try whose outcome is unknown can do no more than the one that is confirmed."""
        for _ in self.attempts():
            if not in_doubt(self.statement("fleet_deletion", f"DELETE FROM {self.table} WHERE meter = {id_of(nth)}", table=self.table, nth=nth)):
                return


class Collector(Writer):
    """Sends the next readings of its streets, corrects and retracts earlier ones, moves streets to other producers, and erases meters."""
    table = "metered"

    def __init__(self, shared, nth):
        super().__init__(shared, f"collector-{nth}")
        bounds = itertools.accumulate(self.chance.sample(STREETS, len(STREETS)), initial=nth * METERS // COLLECTORS)
        self.streets = [{"producer": f"street-{first}", "meters": (first, end), "district": self.district(), "ticks": (1, FIRST_TICKS)} for first, end in itertools.pairwise(bounds)]
        self.saved = []

    def step(self):
        if not self.saved:
            self.saved = [self.send(**street) for street in self.streets]
        self.pick({self.read_on: 10, self.correct: 5, self.move: 1, self.retract: 1.5, self.replay: 1, self.erase: 0.5})(self.chance.choice(self.streets))

    def read_on(self, street):
        (first, end), tick = street["meters"], street["ticks"][1]
        street["ticks"] = tick, tick + (self.chance.choice([1, 1, 4, 8]) if end - first <= 300 else 1)
        self.saved.append(self.send(**street, **self.chance.choice([{}, {}, {}, {"order": "meter"}, {"order": None}, {"order": None, "one_in": 2}])))

    def correct(self, street):
        end = self.chance.randint(2, street["ticks"][1])
        elsewhere = self.chance.choice([{}, {}, {"producer": f"desk-{self.name}-{next(self.seqs)}"}, {"district": self.district()}])
        self.saved.append(self.send(**street | elsewhere | {"ticks": (max(1, end - 2), end)}, one_in=self.pick({2: 1, 50: 6, 10**6: 2}), order=None))

    def move(self, street):
        street.update(producer=f"moved-{self.name}-{next(self.seqs)}", district=self.district())

    def retract(self, _):
        self.settle("DELETE", self.chance.choice(self.saved[len(self.streets):] or self.saved[:1]))

    def replay(self, _):
        self.settle("PUT", self.chance.choice(self.saved))

    def erase(self, street):
        first, end = street["meters"]
        if first % LEAVERS_ONE_IN == 0:
            street["meters"] = first + 1, end
            self.delete(first)


class Planner(Writer):
    """Its table has no key, so it keeps one row for each reading by replacing whole batches."""
    table = "planned"

    def __init__(self, shared):
        super().__init__(shared, "planner")
        self.saved = []

    def step(self):
        for tick, first in itertools.product(range(1, FIRST_TICKS), range(0, METERS, 4000)) if not self.saved else []:
            self.saved.append(self.send(f"plan-{first}", (first, first + 4000), (tick, tick + 1), first % 7))
        old = self.saved.pop(self.chance.randrange(len(self.saved)))
        self.saved.append(self.send(old["producer"], old["meters"], old["ticks"], self.chance.choice([old["district"]] * 3 + [self.district()]),
                                    order=self.chance.choice(["time", "time", None]), replaces=f"{old['producer']}/{old['seq']}"))
        self.pause_s = 4


class Registrar(Writer):
    table = "customers"
    pause_s = 2

    def __init__(self, shared):
        super().__init__(shared, "registrar")
        self.leavers = 0
        self.changes = None

    def step(self):
        if self.changes is None:
            self.changes = []
            self.send("crm", (0, METERS * 9 // 10), order=None)
        elif self.changes and self.chance.random() < 0.2:
            self.settle("DELETE", self.chance.choice(self.changes))
        elif self.chance.random() < 0.1:
            self.delete(self.leavers)
            self.leavers += 1
        else:
            self.changes.append(self.send("desk", (self.leavers, METERS), one_in=self.chance.choice([200, METERS])))


class Household(Writer):
    """With its like, it makes each meter a producer. Those are more than the 32,768 that get homes of their own."""
    table = "metered"
    pause_s = 0

    def __init__(self, shared, nth):
        super().__init__(shared, f"household-{nth}")
        self.meters = (meter for meter in range(nth, METERS, THRONG) if meter % LEAVERS_ONE_IN)

    def step(self):
        if (meter := next(self.meters, None)) is None:
            raise Abandoned
        batch = self.send(f"household-{meter}", (meter, meter + 1), district=self.district())
        if self.chance.random() < 0.02:
            self.settle("PUT", batch)


class Reader(Client):
    def look(self, query, node=None, **options):
        request = {"sql": sql_of(query), "timeout_ms": SCAN_TIMEOUT_MS, "trace": query["name"] in LOOKUPS} | options
        with self.record.timed("fleet_answer", asked=query, node=node or self.gateway(), sql=sql_of(query, reads_spares=False), **options) as event:
            if data := self.request(event, "POST", "/v1/query", json.dumps(request), patience_s=SCAN_PATIENCE_S)[0]:
                answer = json.loads(data)
                event.update(snapshot=answer["snapshot"], is_complete=answer["complete"], lines=lines_in(answer), stats=answer["stats"])
        return event

    def query_among(self, names):
        first = self.chance.choice([0, 1, 2, self.chance.randrange(20)])
        return {"name": self.chance.choice(list(names)), "table": self.pick({"metered": 3, "planned": 1}), "ticks": [first, first + self.chance.choice([1, 3, 4, 1000])],
                "kwh": self.chance.randrange(2000) / 1000, "digit": self.chance.randrange(8), "join": self.chance.choice(["JOIN", "LEFT JOIN"])}

    def audit(self, nemesis):
        with self.record.timed("recovery", what="to read the fleet's tables at the end") as event:
            event["ok"] = all(nemesis.within(30, lambda: self.look(query, gateway, cache=False)["status"] == 200) for query in FINAL_QUERIES for gateway in self.stage.gateways())

    def read_restored(self, other, snapshot):
        for query in FINAL_QUERIES:
            answer = other.insist("POST", "/v1/query", {"sql": sql_of(query)})
            self.record.add("fleet_answer", asked=query, node="backup", status=200, is_complete=True, as_of=snapshot, snapshot=snapshot, lines=lines_in(answer))


class Watcher(Reader):
    """Repeats the dashboards, mostly at one gateway."""
    pause_s = 0.3

    def step(self):
        self.look({"name": self.chance.choice(list(DASHBOARDS))}, self.chance.choice(["n0", "n0", None]))


class Analyst(Reader):
    """Asks about every meter, and then how that was answered."""
    pause_s = 0.7

    def __init__(self, shared, name):
        super().__init__(shared, name)
        self.snapshots = []

    def step(self):
        query = self.query_among(SCANS)
        options = self.chance.choice([{}, {}, {"cache": False}, {"as_of": self.chance.choice(self.snapshots[-self.chance.choice([5, 10**6]):])} if self.snapshots else {}])
        if (event := self.look(query, **options))["status"] == 200:
            self.snapshots.append(event["snapshot"])
            if ("JOIN" in event["sql"] or query["name"].startswith("every")) and self.chance.random() < 0.7:
                self.explain(query, event["node"])

    def explain(self, query, node):
        request = {"sql": f"EXPLAIN ANALYZE {sql_of(query)}", "timeout_ms": SCAN_TIMEOUT_MS}
        with self.record.timed("fleet_plan", asked=query, node=node) as event:
            if data := self.request(event, "POST", "/v1/query", json.dumps(request), patience_s=SCAN_PATIENCE_S)[0]:
                event["rows"] = [line[:400] for line, in json.loads(data)["rows"]]


class Caller(Reader):
    """Looks up ever new meters, a few busy ones and some that do not exist, by constants and by parameters."""
    pause_s = 0.03
    connection = None

    def step(self):
        meters = [self.chance.randrange(self.pick({METERS + 1000: 4, 5: 1})) for _ in range(2)]
        query = self.query_among(LOOKUPS) | {"meters": meters}
        self.look(query) if self.chance.random() < 0.6 else self.look_by_postgres(query)

    def look_by_postgres(self, query):
        self.connection = connection = self.connection or self.connect(self.gateway())
        if not connection:
            return
        connection.notices.clear()
        with self.record.timed("fleet_answer", asked=query, node=connection.node, sql=sql_of(query, meter="%s")) as event:
            try:
                rows = connection.execute(event["sql"], [id_of(query["meters"][0])], prepare=True, binary=self.chance.random() < 0.5).fetchall()
            except psycopg.Error as error:
                event.update(outcome_of(error))
                self.connection = connection.close()
                return
            message, = [message for message, _ in connection.notices if "snapshot" in message]
            event.update(status=200, is_complete=True, snapshot=int(re.search(r"snapshot (\d+)", message)[1]),
                         lines=lines_of([naive(value) if isinstance(value, datetime.datetime) else value for value in row] for row in rows))


def clients_of(shared):
    """All but the planner, which needs no keys and so may begin on an earlier release."""
    return [*(Collector(shared, nth) for nth in range(COLLECTORS)), Registrar(shared), Watcher(shared, "watcher"), *(Analyst(shared, f"analyst-{nth}") for nth in range(2)),
            *(Caller(shared, f"caller-{nth}") for nth in range(2))]
