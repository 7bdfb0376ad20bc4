"""Rules for the views that outlive their rows.

No reply tells at which snapshot rows expired. So for each lot of rows that expire together, the judge keeps the snapshots that may have been its last.
Every reply rules some out, and a promise is broken if none is left.
"""
import collections

from ..clients.client import in_doubt
from ..keyed import METERS_OF_A_COHORT
from ..lasting import FINE_KEYS, LASTING_TABLES
from ..rows import RETENTION_S, SECOND
from .keys import AT, Version, has_unknown_outcome, matches
from .retracing import can_be_met, hull_of
from .world import NEVER, HighWater, grouped

KINDS = ("batch", "save", "retraction", "update", "deletion", "erasure", "answer")


class Lot:
    """The rows of one batch, or of one time."""

    def __init__(self, is_keyed):
        self.is_keyed = is_keyed
        self.versions = []
        self.erasures = []
        self.ends = []  # Each stands for all the snapshots until the next change, as the last in which the table had the lot.

    def __str__(self):
        return f"its last snapshot was at or after one of {self.ends}; its (meter, b, i, born, died) are " + str(
            [(*(version.row[AT[column]] for column in ("meter", "b", "i")), version.born, version.died % NEVER) for version in self.versions])

    def changes(self):
        return sorted({0, *(end for version in self.versions for end in (version.born, version.died)), *(erasure["through"] for erasure in self.erasures)} - {NEVER})

    def last_change(self, snapshot):
        return max(change for change in self.changes() if change <= snapshot)

    def due_s(self):
        return max(version.row[AT["ts"]] for version in self.versions) / SECOND + RETENTION_S

    def key_of(self, row):
        return row[AT["meter" if self.is_keyed else "i"]]

    def counting(self, snapshot):
        present = sorted((version for version in self.versions if version.born <= snapshot < version.died), key=lambda version: (version.row[AT["version"]], version.born))
        return list({self.key_of(version.row): version.row for version in present}.values())

    def in_view(self, end, snapshot, is_fine):
        erasures = [erasure for erasure in self.erasures if is_fine and end < erasure["through"] and erasure["snapshot"] <= snapshot]
        return [row for row in self.counting(min(end, snapshot)) if not any(matches(row, erasure["where"]) for erasure in erasures)]

    def narrow(self, is_possible):
        """Whether any end is possible. If none is, all stay, so that one wrong reply is one break."""
        ends = list(filter(is_possible, self.ends))
        self.ends = ends or self.ends
        return bool(ends)


class Table:
    def __init__(self, world, name):
        self.name = name
        self.events = {kind: [event for event in world.events[f"lasting_{kind}"] if event["table"] == name] for kind in KINDS}
        self.rows = {batch["seq"]: batch["rows"] for batch in self.events["batch"]}
        self.lot_column = "b" if name == "by_batch" else "ts"
        self.lots = {}
        self.retracted = {}  # by `i`. Without a key, an updated row is still its batch's.
        self.taken = {}  # by deletion: how many rows it takes from each lot that has not expired
        self.hazy = {event["meter"] for kind in ("update", "deletion", "erasure") for event in self.events[kind] if has_unknown_outcome(event)}
        self.confirmed = HighWater((event["end"], event["snapshot"]) for kind in KINDS[1:-1] for event in self.succeeded(kind))
        self.add_batches()
        for event in sorted(self.succeeded("update") + self.succeeded("deletion"), key=lambda event: event["snapshot"]):
            self.update(event) if "rows" in event else self.delete(event)
        erasures = grouped(self.succeeded("erasure"), lambda erasure: erasure["meter"])
        for lot in self.lots.values():
            lot.erasures = [erasure for meter in {version.row[0] for version in lot.versions} for erasure in erasures[meter]]
            earliest = lot.last_change(world.seen.before(lot.due_s()))
            lot.ends = [end for end in lot.changes() if end >= earliest]

    def succeeded(self, kind):
        return [event for event in self.events[kind] if event.get("status") == 200]

    def lot_of(self, row):
        return self.lots.setdefault(row[AT[self.lot_column]], Lot(self.name == "by_key"))

    def add_batches(self):
        tries = [grouped(self.events[kind], lambda event: event["seq"]) for kind in ("save", "retraction")]
        for seq, rows in self.rows.items():
            born, died = snapshots = [min((event["snapshot"] for event in events[seq] if event.get("status") == 200), default=NEVER) for events in tries]
            if any(snapshot == NEVER and any("status" not in event or in_doubt(event) for event in events[seq]) for snapshot, events in zip(snapshots, tries)):
                self.hazy.update(row[0] for row in rows)
            self.retracted |= {row[AT["i"]]: died for row in rows}
            for row in rows if born != NEVER else []:
                self.lot_of(row).versions.append(Version(row, born, None, died))

    def update(self, event):
        for row in event["rows"]:
            for version in (version for lot in self.lots.values() if not lot.is_keyed for version in lot.versions):
                if version.row[AT["i"]] == row[AT["i"]]:
                    version.died = min(version.died, event["snapshot"])
            self.lot_of(row).versions.append(Version(row, event["snapshot"], None, NEVER if self.name == "by_key" else self.retracted[row[AT["i"]]]))

    def delete(self, event):
        taken = self.taken[event["id"]] = {}
        for lot in self.lots.values():
            if keys := {lot.key_of(row) for row in lot.counting(event["through"]) if matches(row, event["where"])}:
                taken[lot] = len(keys)
                for version in lot.versions:
                    if lot.key_of(version.row) in keys and version.born <= event["through"]:
                        version.died = min(version.died, event["snapshot"])

    def lines_of(self, rows, where):
        return sorted([*(row[AT[column]] for column in FINE_KEYS), 1, row[AT["kwh"]]] for row in rows if row[0] not in self.hazy and matches(row, where))

    def lots_within(self, where):
        return {name: lot for name, lot in self.lots.items() if any(matches(version.row, where) for version in lot.versions)}

    def may_bar(self, answer):
        """Whether rows that a look back needs may be gone. A view still has those that expired, but cannot tell them from later ones."""
        snapshot, times = answer["as_of"], [condition for condition in answer["where"] if condition[0] == "ts"]
        removals = [event for kind in ("retraction", "deletion", *["update"] * (self.name != "by_key"), *["erasure"] * (answer["source"] == "fine")) for event in self.events[kind]
                    if event["start"] < answer["end"] and self.latest_snapshot_of(event) > snapshot]
        expired = [version for lot in self.lots.values() if lot.due_s() <= answer["end"] and lot.ends[-1] >= lot.last_change(snapshot) for version in lot.versions]
        if answer["source"] != "table":
            return bool(removals) or reaches([version.row for version in expired], times) and any(version.born > snapshot for version in expired)
        return reaches([version.row for version in expired], times) or any(self.may_reach(removal, times) for removal in removals)

    def latest_snapshot_of(self, removal):
        if not has_unknown_outcome(removal):
            return removal.get("snapshot", 0)
        return self.retracted[self.rows[removal["seq"]][0][AT["i"]]] if "seq" in removal else NEVER

    def may_reach(self, removal, times):
        if "seq" in removal:
            return reaches(self.rows[removal["seq"]], times)
        return reaches([row for rows in self.rows.values() for row in rows if row[0] == removal["meter"] and matches(row, removal.get("where", []))], times)


def reaches(rows, times):
    return bool(rows) and can_be_met(hull_of([row[AT["ts"]] for row in rows]) + times)


def judge(world, verdict, recompute):
    """Each reply is judged by all the others, so it is all or none."""
    if recompute is not None and not any(event["id"] in recompute for kind in KINDS for event in world.events[f"lasting_{kind}"]):
        return
    for name in LASTING_TABLES:
        table = Table(world, name)
        answers = grouped(table.succeeded("answer"), lambda answer: answer["source"])
        for answer in answers["table"]:
            judge_rows(table, verdict, answer)
        batches(table, verdict)
        for answer in answers["fine"]:
            judge_rows(table, verdict, answer)
        statements(table, verdict)
        refusals(table, verdict)
        for answer in answers["coarse"] + answers["merged"]:
            judge_groups(table, verdict, answer)
        verdict.notes["answers about views with a retention recomputed"] += len(table.succeeded("answer"))
        verdict.notes["meters in those"] += len({row[0] for rows in table.rows.values() for row in rows})
        verdict.notes["of them hazy"] += len(table.hazy)
        verdict.notes["rows outlived a removal"] += sum(version.born <= lot.ends[0] and lot.ends[-1] < version.died < NEVER for lot in table.lots.values() for version in lot.versions)


def refusals(table, verdict):
    for event in (event for kind in KINDS[1:] for event in table.events[kind] if "status" in event and not in_doubt(event)):
        is_old = "seq" in event and all(row[AT["ts"]] / SECOND + RETENTION_S <= event["end"] for row in table.rows[event["seq"]])
        has_reason = event["status"] in (404, 410) and is_old or event["status"] == 410 and "as_of" in event and table.may_bar(event)
        verdict.check([6 if "seq" in event else 20 if "as_of" in event else 45], event["status"] == 200 or has_reason, event, f"a good {event['kind']} was refused with {event['status']} {event.get('code')}")
    for answer in table.succeeded("answer"):
        is_due = answer["snapshot"] == answer["as_of"] if "as_of" in answer else answer["snapshot"] >= table.confirmed.before(answer["start"])
        verdict.check([20 if "as_of" in answer else 2], is_due and answer["is_complete"], answer, "an answer about a view with a retention is partial, or of the wrong snapshot")


def batches(table, verdict):
    for seq, saves in grouped(table.succeeded("save"), lambda save: save["seq"]).items():
        first, rows = saves[0], sorted(table.rows[seq], key=lambda row: row[AT["ts"]])
        for save in saves[1:]:
            verdict.check([3, 4], save["duplicate"] and save["snapshot"] == first["snapshot"], save, "a batch of a view with a retention was saved twice")
        if not first["duplicate"]:
            agrees = all(table.lot_of(row).narrow(lambda end: (end < first["snapshot"]) == (place < first.get("expired_rows", 0))) for place, row in enumerate(rows))
            verdict.check([33, 64], agrees, first, "`expired_rows` is not the number of the rows that never counted", rows)
    for retraction in table.succeeded("retraction") if table.name == "by_batch" else []:
        lot = table.lots[retraction["seq"]]
        verdict.check([28, 64], lot.narrow(lambda end: end >= lot.last_change(retraction["snapshot"])), retraction, "a batch was retracted after it had expired", lot)


def statements(table, verdict):
    for update in table.succeeded("update"):
        for row in update["rows"] if update["meter"] not in table.hazy else []:
            lot = table.lots.get(row[AT["was" if table.name == "by_batch" else "ts"]])
            verdict.check([63, 64], lot and lot.narrow(lambda end: end >= update["snapshot"]), update, "an UPDATE was confirmed of a row that had expired", lot)
    for deletion in table.succeeded("deletion"):
        least, most = (sum(count for lot, count in table.taken[deletion["id"]].items() if lot.ends[side] >= lot.last_change(deletion["snapshot"])) for side in (0, -1))
        if deletion["meter"] not in table.hazy:
            verdict.check([28, 64], least <= deletion["count"] <= most, deletion, "a DELETE counted other rows than the view has lost", f"it has lost {least} to {most}")


def promises_of(answer):
    return [33 if answer["source"] == "table" else 64, *[54] * (answer["node"] == "backup")]


def subject_of(table, answer):
    return f"the {'restored ' * (answer['node'] == 'backup')}{answer['source']}{' view of' * (answer['source'] != 'table')} {table.name}"


def judge_rows(table, verdict, answer):
    snapshot, where, place = answer["snapshot"], answer["where"], FINE_KEYS.index(table.lot_column)
    got, lots = grouped(sorted(row for row in answer["rows"] if row[0] not in table.hazy), lambda row: row[place]), table.lots_within(where)
    wrong = [f"it has {got[name]}, which were never saved" for name in got.keys() - lots.keys()]
    for name, lot in lots.items():
        def is_possible(end):
            if answer["source"] == "fine":
                return got[name] == table.lines_of(lot.in_view(end, snapshot, True), where)
            has_expired = not got[name] and end < snapshot and lot.due_s() <= answer["end"]
            return has_expired or end >= lot.last_change(snapshot) and got[name] == table.lines_of(lot.counting(snapshot), where)
        if not lot.narrow(is_possible):
            due = table.lines_of(lot.in_view(lot.ends[0], snapshot, True), where)
            wrong.append(f"at {snapshot} it lacks {[row for row in due if row not in got[name]]} and has {[row for row in got[name] if row not in due]} of lot {name}: {lot}")
    verdict.check(promises_of(answer), not wrong, answer, f"{subject_of(table, answer)} has other rows than are due", wrong[:1])


def groups_of(rows, keys):
    for key, members in grouped(rows, lambda row: tuple(row[AT[column]] for column in keys)).items():
        kwh = sorted(row[AT["kwh"]] for row in members)
        yield *key, len(kwh), sum(kwh), len({row[0] for row in members}), kwh[(len(kwh) - 1) // 2]


def judge_groups(table, verdict, answer):
    rows, unknown = [], {meter // METERS_OF_A_COHORT for meter in table.hazy}
    for lot in table.lots_within(answer["where"]).values():
        possible = [set(map(tuple, lot.in_view(end, answer["snapshot"], False))) for end in lot.ends]
        unknown.update(row[AT["cohort"]] for row in set.union(*possible) - set.intersection(*possible))
        rows += [row for row in possible[0] if matches(row, answer["where"])]
    due = groups_of(rows, ["cohort", *["district"] * (answer["source"] == "coarse")])
    got, due = (collections.Counter(tuple(line) for line in lines if line[0] not in unknown) for lines in (answer["rows"], due))
    verdict.notes["groups of coarse views compared"] += len(due)
    verdict.check(promises_of(answer), got == due, answer, f"{subject_of(table, answer)} differs from the recomputation",
                  f"at {answer['snapshot']} it lacks {list(due - got)[:4]}, and has {list(got - due)[:4]}")
