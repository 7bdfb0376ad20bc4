"""Rules for the fleet's tables. The confirmations tell which rows count at a snapshot, and DuckDB answers each query over those."""
import collections
import itertools

import duckdb
import numpy as np

from ..clients.client import in_doubt
from ..fleet import DASHBOARDS, LOOKUPS, TABLES, arrow_of, columns_of, lines_of, sql_of, tables_of
from ..rows import NULL, untyped
from .world import NEVER, HighWater, grouped

OWN_HOMES = 32_768
SUREST_BOUNDS = 2  # At 99% confidence, fewer than one estimate in a million misses by twice its bound.
STEPS = {"a partitioned join": "PartitionedJoin", "a join in passes": " passes", "a shuffle": "shuffled in"}


class Table:
    def __init__(self, world, name):
        self.events = {kind: [event for event in world.events[f"fleet_{kind}"] if event["table"] == name] for kind in ("batch", "save", "retraction", "deletion")}
        self.confirmed = HighWater((event["end"], event["snapshot"]) for events in self.events.values() for event in events if "snapshot" in event)
        self.hazy = []  # open ranges of snapshots whose rows cannot be known
        born, died, left = self.outcomes("save", "seq"), self.outcomes("retraction", "seq"), self.outcomes("deletion", "nth")
        batches = sorted((batch for batch in self.events["batch"] if batch["seq"] in born), key=lambda batch: born[batch["seq"]])
        died |= {int(batch["options"]["replaces"].split("/")[1]): born[batch["seq"]] for batch in batches if batch["options"]}
        self.last_removal = max([0, *died.values(), *left.values(), *(high for _, high in self.hazy)])
        self.producers = len({batch["producer"] for batch in batches})
        parts = [columns_of(batch) for batch in batches or [{"table": name, "seq": 0, "meters": [0], "ticks": [0], "order": None, "one_in": 1, "district": 0}]]
        self.columns = {column: np.concatenate([part[column] for part in parts]) for column in parts[0]}
        sizes = [len(part["key"]) for part in parts[:len(batches)]]
        self.born, self.died = (np.repeat(np.array([ends.get(batch["seq"], NEVER) for batch in batches], np.int64), sizes) for ends in (born, died))
        for nth, snapshot in left.items():
            np.minimum(self.died, snapshot, out=self.died, where=self.columns["nth"] == nth)

    def outcomes(self, kind, subject):
        """The snapshot at which each change took effect. A repeated DELETE does not tell whether an earlier try had."""
        snapshots = {}
        for key, tries in grouped(self.events[kind], lambda event: event[subject]).items():
            snapshot = min(event.get("snapshot", NEVER) for event in tries)
            if snapshot != NEVER:
                snapshots[key] = snapshot
            if snapshot == NEVER or kind == "deletion" and len(tries) > 1:
                self.hazy.append((self.confirmed.before(tries[0]["start"]), snapshot))
        return snapshots

    def is_hazy(self, snapshot):
        return any(low < snapshot < high for low, high in self.hazy)

    def places_at(self, snapshot, meters=None):
        """Those of the rows that count. The rows are in the order of their snapshots, so a key's last wins."""
        places = np.flatnonzero(np.logical_or.reduce([self.columns["nth"] == nth for nth in meters])) if meters else np.arange(len(self.born))
        places = places[(self.born[places] <= snapshot) & (snapshot < self.died[places])][::-1]
        return places[np.unique(self.columns["key"][places], return_index=True)[1]]

    def rows_at(self, snapshot, query):
        places, sql = self.places_at(snapshot, query.get("meters")), sql_of(query)
        return {column: numbers[places] for column, numbers in self.columns.items() if column in sql}


class Oracle:
    def __init__(self, world):
        self.tables = {name: Table(world, name) for name in TABLES}
        self.database = duckdb.connect(config={"threads": 1})

    def knows(self, query, snapshot):
        return not any(self.tables[name].is_hazy(snapshot) for name in tables_of(query))

    def lines_at(self, snapshot, query):
        for name in tables_of(query):
            self.database.register(name, arrow_of(self.tables[name].rows_at(snapshot, query)))
        return lines_of(self.database.execute(sql_of(query, reads_spares=False)).fetchall())


def judge(world, verdict, recompute):
    if not any(recompute is None or event["id"] in recompute for event in world.events["fleet_save"] + world.events["fleet_answer"]):
        return
    oracle = Oracle(world)
    for table in oracle.tables.values():
        writes(table, verdict)
    for answer in world.events["fleet_answer"]:
        if "status" in answer and not in_doubt(answer) and (recompute is None or answer["id"] in recompute):
            judge_answer(oracle, verdict, answer)
    if recompute is None:
        count_paths(world, verdict, oracle.tables["metered"])


def writes(table, verdict):
    for kind, promise in (("save", 4), ("retraction", 31)):
        for first, *others in grouped((event for event in table.events[kind] if event.get("status") == 200), lambda event: event["seq"]).values():
            for event in others:
                verdict.check([promise], event["snapshot"] == first["snapshot"] and event.get("duplicate", True), event, f"a repeated {kind} of the fleet names another snapshot")
    for event in table.events["save"] + table.events["retraction"] + table.events["deletion"]:
        if "status" in event and not in_doubt(event):
            verdict.check([6], event["status"] == 200, event, "a good change to the fleet was refused")


def judge_answer(oracle, verdict, answer):
    query, name = answer["asked"], answer["asked"]["name"]
    tables = [oracle.tables[name] for name in tables_of(query)]
    confirmed = max(table.confirmed.before(answer["start"]) for table in tables)
    if answer["status"] != 200:
        is_gone = answer["status"] == 410 and any(table.last_removal > answer.get("as_of", confirmed) for table in tables)
        return verdict.check([20 if answer["status"] == 410 else 44], is_gone, answer, f"the query for {name} was refused with {answer['status']} {answer['code']}")
    snapshot = answer["snapshot"]
    if "as_of" in answer:
        verdict.check([20], snapshot == answer["as_of"], answer, "an answer about the fleet is not of the snapshot that was asked for")
    else:
        verdict.check([2], snapshot >= confirmed, answer, "an answer about the fleet is older than a confirmed write")
    verdict.check([26], answer["is_complete"], answer, "an answer about the fleet is partial, which was not allowed")
    if not oracle.knows(query, snapshot):
        verdict.notes["answers about the fleet not judged"] += 1
    elif name == "estimates":
        estimates(tables[0].rows_at(snapshot, query), verdict, answer)
    else:
        got, due = collections.Counter(answer["lines"]), collections.Counter(oracle.lines_at(snapshot, query))
        promise = 54 if answer["node"] == "backup" else 18 if len(tables) > 1 else 17 if name in DASHBOARDS | LOOKUPS else 22
        verdict.check([13, promise], got == due, answer, f"the query for {name} has a wrong answer", f"at {snapshot}, {query} lacks {list(due - got)[:3]}, and has {list(got - due)[:3]}")
        verdict.notes["answers about the fleet recomputed"] += 1


def estimates(rows, verdict, answer):
    lines = [line.split() for line in answer["lines"]]
    misses = [] if sorted(untyped("district", line[0]) for line in lines) == np.unique(rows["district"]).tolist() else ["it has other districts"]
    for district, meters, quantile in [] if misses else lines:
        chosen = rows["district"] == untyped("district", district)
        due, values, quantile = len(np.unique(rows["meter"][chosen])), rows["kwh"][chosen & (rows["kwh"] != NULL)], untyped("kwh", None if quantile == "None" else quantile)
        if abs(int(meters) - due) > SUREST_BOUNDS * 0.02 * due:
            misses.append(f"{district} has {due} meters, not {meters}")
        if len(values) and not (values < quantile).mean() - SUREST_BOUNDS * 0.01 <= 0.9 <= (values <= quantile).mean() + SUREST_BOUNDS * 0.01:
            misses.append(f"the quantile of {district} has the rank {(values < quantile).mean():.3f}")
    verdict.check([14], not misses, answer, "an estimate about the fleet misses by twice its bound", misses)


def count_paths(world, verdict, metered):
    """A right answer shows nothing about a shortcut that was never taken. These are the signs of each that can be seen from outside."""
    plans = [str(plan["rows"]) for plan in world.succeeded("fleet_plan")]
    verdict.paths.update({path: sum(words in plan for plan in plans) for path, words in STEPS.items()})
    answers = [answer for answer in world.succeeded("fleet_answer") if "stats" in answer]
    totals = grouped((answer for answer in answers if answer["asked"]["name"] == "a total"), lambda answer: answer["node"])
    verdict.paths["subtraction"] = sum(has_subtracted(metered, *pair) for answers in totals.values() for pair in itertools.pairwise(answers))
    for table, kind in (("metered", "with"), ("planned", "without")):
        lookups = [answer for answer in answers if answer["asked"]["name"] == "a meter's rows" and answer["asked"]["table"] == table and answer["lines"]]
        verdict.paths[f"a lookup at one partition {kind} a key"] = sum(len({call["child"] for call in answer["stats"]["tree"]}) == 1 for answer in lookups)
    if world.events["trial"][0].get("has_throng"):
        verdict.paths["a shared home"] = max(0, metered.producers - OWN_HOMES)


def has_subtracted(table, earlier, later):
    """Whether rows have left the one group of a cached total, which was then brought up to date by a scan of few."""
    places = table.places_at(earlier["snapshot"])
    return 0 < later["stats"]["rows_scanned"] < len(places) / 20 and not np.isin(places, table.places_at(later["snapshot"])).all()
