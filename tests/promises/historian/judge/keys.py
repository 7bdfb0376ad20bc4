"""Rules for the tables with primary keys. From the confirmations, it works out at which snapshots each row is the one that counts."""
import collections
import dataclasses
import operator

import numpy as np

from ..clients.client import in_doubt
from ..keyed import COLUMNS, KEYS, METERS_OF_A_COHORT, outputs_of
from ..rows import NULL, RETENTION_S, SECOND
from .retracing import Removal, hull_of, may_bar
from .world import NEVER, HighWater, grouped

AT = {column: place for place, column in enumerate(COLUMNS)}
OPERATORS = {"=": operator.eq, "<=": operator.le, ">=": operator.ge}
MEASURES = {"count": len, "sum": sum, "min": min, "max": max}
AFTER_THE_RESTORE = NEVER - 1
BEFORE_ITS_TIES = -1  # A statement's rows cannot follow a batch of its own snapshot, which it has not read.


@dataclasses.dataclass
class Version:
    row: list
    born: int
    place: int | None  # among the batches of its snapshot
    died: int


def matches(row, where):
    return all(row[AT[column]] != NULL and OPERATORS[sign](row[AT[column]], number) for column, sign, number in where)


def has_unknown_outcome(statement):
    return statement.get("code") in ("no_reply", "in_doubt") or "status" not in statement


class Table:
    def __init__(self, world, name, less=()):
        """`less` has the batches that have been retracted in a restored cluster."""
        self.name = name
        self.events = {kind: [event for event in world.events[f"keyed_{kind}"] if event["table"] == name]
                       for kind in ("batch", "save", "retraction", "listing", "write", "deletion", "retry", "remains")}
        self.versions = collections.defaultdict(lambda: collections.defaultdict(list))  # by meter and key
        self.hazy = {}                                                                  # meter: the first snapshot at which its rows cannot be known
        self.counts = {}                                                                # what each deletion should have counted
        self.removals = [removal for event in self.events["deletion"] if "snapshot" in event or has_unknown_outcome(event) for removal in self.removal_by(event)]
        self.confirmed = HighWater((event["end"], event["snapshot"]) for kind in ("save", "retraction", "write", "deletion") for event in self.succeeded(kind))
        self.add_batches(less)
        for write in self.succeeded("write"):
            self.add(write["rows"], write["snapshot"], BEFORE_ITS_TIES, NEVER)
        for statement in filter(has_unknown_outcome, self.events["write"] + self.events["deletion"]):
            self.blur([statement["meter"]], self.confirmed.before(statement["start"]) + 1)
        for deletion in sorted(self.succeeded("deletion"), key=lambda deletion: deletion["snapshot"]):
            self.delete(deletion)
        self.reigns = np.array([reign for keys in self.versions.values() for versions in keys.values() for reign in self.reigns_of(versions)], dtype=np.int64).reshape(-1, len(COLUMNS) + 2)

    def succeeded(self, kind):
        return [event for event in self.events[kind] if event.get("status") == 200]

    def blur(self, meters, since):
        for meter in meters:
            self.hazy[meter] = min(since, self.hazy.get(meter, NEVER))

    def reach_of(self, where):
        """The removed rows' rivals agree with them only in the key."""
        return [condition for condition in where if condition[0] in (KEYS[self.name] or COLUMNS)]

    def removal_by(self, deletion):
        """It reaches only the times of the rows that had been sent for its keys. If there are none, the list is empty."""
        where, end = self.reach_of(deletion["where"]), deletion["end"] if "snapshot" in deletion else NEVER
        sent = [row for event in self.events["batch"] + self.events["write"] if event["start"] < end for row in ([event["row"]] if "row" in event else event["rows"])]
        times = [row[AT["ts"]] for row in sent if row[0] == deletion["meter"] and matches(row, where)]
        return [Removal(0, deletion.get("snapshot", NEVER), where + self.reach_of(hull_of(times)))] if times else []

    def key_of(self, row):
        return tuple(row[AT[column]] for column in KEYS[self.name] or ("b", "i"))

    def version_of(self, row):
        return row[AT["version"]] if self.name == "versioned" else 0

    def add(self, rows, born, place, died):
        for row in rows:
            self.versions[row[0]][self.key_of(row)].append(Version(row, born, place, died))

    def add_batches(self, less):
        places = {line["seq"]: place for listing in self.succeeded("listing") for place, line in enumerate(listing.get("lines", [])) if line["producer"].startswith("corrector")}
        tries = {kind: grouped(self.events[kind], lambda event: event["seq"]) for kind in ("save", "retraction")}
        for batch in self.events["batch"]:
            snapshots = {}
            for kind, events in tries.items():
                events = events[batch["seq"]]
                snapshots[kind] = min((event["snapshot"] for event in events if event.get("status") == 200), default=NEVER)
                if snapshots[kind] == NEVER and any("status" not in event or in_doubt(event) for event in events):
                    self.blur([row[0] for row in batch["rows"]], self.confirmed.before(events[0]["start"]) + 1)
            if tries["retraction"][batch["seq"]]:
                self.removals.append(Removal(snapshots["save"], snapshots["retraction"], self.reach_of(hull_of([row[AT["ts"]] for row in batch["rows"]]))))
            self.add(batch["rows"], snapshots["save"], places.get(batch["seq"]), AFTER_THE_RESTORE if batch["seq"] in less else snapshots["retraction"])

    def winner(self, versions, snapshot):
        def rank(version):
            return self.version_of(version.row), version.born
        if not (present := [version for version in versions if version.born <= snapshot < version.died]):
            return None
        greatest = max(map(rank, present))
        ties = [version for version in present if rank(version) == greatest]
        if len({version.row[AT["b"]] for version in ties if version.place != BEFORE_ITS_TIES}) > 1 and any(version.place is None for version in ties):
            self.blur([ties[0].row[0]], snapshot)
        return max(ties, key=lambda version: (version.place or 0, version.row[AT["i"]])).row

    def row_of(self, row, snapshot):
        """The row that counts for the key of this one."""
        return self.winner(self.versions[row[0]][self.key_of(row)], snapshot)

    def delete(self, deletion):
        taken = [versions for versions in self.versions[deletion["meter"]].values() if (row := self.winner(versions, deletion["through"])) and matches(row, deletion["where"])]
        self.counts[deletion["id"]] = len(taken)
        for versions in taken:
            counted = self.version_of(self.winner(versions, deletion["through"]))
            for version in versions:
                is_outranked = version.born < deletion["snapshot"] and self.version_of(version.row) < counted
                if version.born <= deletion["through"] or is_outranked:
                    version.died = min(version.died, deletion["snapshot"])

    def reigns_of(self, versions):
        """Each is a row, the first snapshot at which it counts, and the first at which it may no longer."""
        changes = sorted({NEVER, *(version.born for version in versions), *(version.died for version in versions)})
        return [[*row, since, until] for since, until in zip(changes, changes[1:]) if (row := self.winner(versions, since))]

    def may_have_expired(self, time, event):
        return self.name == "recent" and time <= (event["end"] - RETENTION_S) * SECOND

    def is_known(self, meter, snapshot):
        return snapshot < self.hazy.get(meter, NEVER)

    def recompute(self, query, snapshot):
        chosen = (self.reigns[:, -2] <= snapshot) & (snapshot < self.reigns[:, -1])
        for column, sign, number in query["where"]:
            chosen &= OPERATORS[sign](self.reigns[:, AT[column]], number)
        rows = self.reigns[chosen, :-2].tolist()
        if "keys" not in query:
            return rows
        groups = grouped(rows, lambda row: tuple(row[AT[column]] for column in query["keys"]))
        return [[*key, *(MEASURES[measure]([row[AT["kwh"]] for row in rows]) for measure in query["measures"])] for key, rows in groups.items()]

    def known_part(self, query, snapshot, rows):
        """The rows of an answer on which no hazy meter bears. A query that groups by neither meters nor cohorts reads only even cohorts."""
        meters = {meter for meter in self.hazy if not self.is_known(meter, snapshot)}
        cohorts = {meter // METERS_OF_A_COHORT for meter in meters}
        outputs = outputs_of(query)
        for column, hazy in (("meter", meters), ("cohort", cohorts)):
            if column in outputs:
                return [row for row in rows if row[outputs.index(column)] not in hazy]
        return rows if all(cohort % 2 for cohort in cohorts) else []


def judge(world, verdict, recompute):
    for name in KEYS:
        table = Table(world, name)
        batches(table, verdict)
        statements(table, verdict)
        remains(table, verdict)
        for answer in world.events["keyed_answer"]:
            if answer["table"] != name or recompute is not None and answer["id"] not in recompute:
                continue
            if answer.get("status") == 200:
                judge_answer(Table(world, name, answer["less"]) if answer.get("less") else table, verdict, answer)
            elif "status" in answer and not in_doubt(answer):
                removed = [event.get("snapshot", NEVER) for event in table.events["retraction"] + table.events["deletion"]]
                is_gone = answer["status"] == 410 and max(removed, default=0) > answer.get("as_of", table.confirmed.before(answer["start"]))
                verdict.check([20], is_gone or (name, answer["status"]) == ("recent", 410), answer, f"a query of a keyed table was refused with {answer['status']} {answer['code']}")
                if is_gone and "as_of" in answer and name != "recent":
                    verdict.check([20], may_bar(table.removals, answer["as_of"], answer["asked"]["where"]), answer, "a keyed look back was refused though no removal reaches its times")
        verdict.notes["keyed meters"] += len(table.versions)
        verdict.notes["of them hazy in the end"] += len(table.hazy)


def batches(table, verdict):
    rows = {batch["seq"]: batch["rows"] for batch in table.events["batch"]}
    newest = {batch["seq"]: max(row[AT["ts"]] for row in batch["rows"]) for batch in table.events["batch"]}
    for kind, promise in (("save", 4), ("retraction", 31)):
        for events in grouped(table.succeeded(kind), lambda event: event["seq"]).values():
            for event in events[1:]:
                verdict.check([promise], event["snapshot"] == events[0]["snapshot"] and event.get("duplicate", True), event, f"a repeated keyed {kind} names another snapshot")
        for event in table.events[kind]:
            if "status" in event and not in_doubt(event) and not table.may_have_expired(newest[event["seq"]], event):
                verdict.check([6], event["status"] == 200, event, f"a good keyed {kind} was refused")
    for save in table.succeeded("save"):
        old = sum(table.may_have_expired(row[AT["ts"]], save) for row in rows[save["seq"]])
        verdict.check([33], save.get("expired_rows", 0) <= old, save, "a reply calls rows expired that are within the retention")
    saved_at = grouped(table.succeeded("save"), lambda save: save["snapshot"])
    for listing in table.succeeded("listing"):
        lines = [line for line in listing.get("lines", []) if line["producer"].startswith("corrector")]
        due = {save["seq"]: len(rows[save["seq"]]) - save.get("expired_rows", 0) for save in saved_at[listing["of"]]
               if not save["duplicate"] and not table.may_have_expired(newest[save["seq"]], listing)}
        listed = {line["seq"]: line["rows"] for line in lines if line["seq"] in due}
        verdict.check([7, 62], listed == due, listing, "a keyed listing lacks a batch, or has only some of its rows", f"it has {listed}, and {due} were due")
        verdict.notes["keyed batches listed in parts"] += sum(len(line.get("parts", [])) > 1 for line in lines)


def statements(table, verdict):
    for write in table.succeeded("write"):
        for row in write["rows"] if table.is_known(write["meter"], write["snapshot"]) else []:
            old = table.row_of(row, write["snapshot"] - 1)
            read = (old[AT["b"]], old[AT["kwh"]] + 1) if old else (NULL, write["row"][AT["kwh"]])
            rivals = [version for version in table.versions[row[0]][table.key_of(row)] if (version.born, version.place) == (write["snapshot"], BEFORE_ITS_TIES)]
            verdict.check([63], (row[AT["was"]], row[AT["kwh"]]) == read and len(rivals) == 1, write,
                          "a statement wrote a key that had changed since it read", f"it wrote {row} at {write['snapshot']}, over {old}")
    for deletion in table.succeeded("deletion"):
        if table.is_known(deletion["meter"], deletion["snapshot"]):
            verdict.check([28, 61], deletion["count"] == table.counts[deletion["id"]], deletion, "a keyed DELETE counted other rows than those that counted", f"{table.counts[deletion['id']]} were due")
    for event in table.events["write"] + table.events["deletion"]:
        if event.get("status", 200) != 200 and not in_doubt(event):
            was_taken = event.get("form") in ("INSERT", "MERGE") and event["code"] == "conflict" and (
                event["meter"] in table.hazy or table.versions[event["meter"]][table.key_of(event["row"])])
            verdict.check([63], was_taken, event, f"a good statement was refused with {event['status']} {event['code']}")


def remains(table, verdict):
    """After a give-up it is not known which versions are left. But none may be a removed one, and a batch that was sent again is whole."""
    for answer in table.succeeded("remains"):
        rows = {table.key_of(row): row for row in answer["rows"]}
        verdict.check([49, 61], len(rows) == len(answer["rows"]), answer, "after a give-up, two rows count for one key")
        strays = [row for key, row in rows.items() if row[0] not in table.hazy and not any(version.row == row and version.died == NEVER for version in table.versions[row[0]][key])]
        verdict.check([28, 49], not strays, answer, "after a give-up, a removed row counts", strays[:4])
        retried = {retry["seq"] for retry in table.succeeded("retry") if not retry["duplicate"]}
        lacking = [version.row for meter, keys in table.versions.items() if meter not in table.hazy for key, versions in keys.items() for version in versions
                   if version.row[AT["b"]] in retried and version.died == NEVER and (key not in rows or table.version_of(rows[key]) < table.version_of(version.row))]
        verdict.check([49, 62], not lacking, answer, "after a give-up, a batch that was saved again lacks rows", lacking[:4])
        verdict.notes["keyed batches saved again"] += len(retried)


def judge_answer(table, verdict, answer):
    query, snapshot = answer["asked"], answer["snapshot"]
    if table.name == "recent" and "ts" not in outputs_of(query):
        return
    if "as_of" in answer:
        verdict.check([20], snapshot == answer["as_of"], answer, "a keyed answer is not of the snapshot that was asked for")
    else:
        verdict.check([2], snapshot >= table.confirmed.before(answer["start"]), answer, "a keyed answer is older than a confirmed write")
    if "keys" not in query:
        verdict.check([61], len(set(map(table.key_of, answer["rows"]))) == len(answer["rows"]), answer, "two rows count for one key")
    seen_at = AFTER_THE_RESTORE if answer.get("less") else snapshot
    got, due = (collections.Counter(map(tuple, table.known_part(query, seen_at, rows))) for rows in (answer["rows"], table.recompute(query, seen_at)))
    if table.name == "recent":
        due = collections.Counter(row for row in due if row in got or not table.may_have_expired(row[outputs_of(query).index("ts")], answer))
    promises = [61, 62, *[33] * (table.name == "recent"), answer.get("also_tests") or (20 if "as_of" in answer else 16 if query.get("names_the_view") else 17 if "keys" in query else 19)]
    subject = "a backup or restore" if answer["node"] == "backup" else "an aggregate" if "keys" in query else "a query of rows"
    verdict.check(promises, got == due and answer["is_complete"], answer, f"{subject} of {table.name} has other rows than those that count",
                  f"at {snapshot}, in {outputs_of(query)}, it lacks {list(due - got)[:4]}, and has {list(got - due)[:4]}")
    verdict.notes["keyed answers recomputed"] += 1
