"""Rules for tables whose columns and retentions change under rival writers.

They need no snapshots. An answer has every write that was confirmed before it began, and at most those that had been sent by its end and did not fail.
"""
import collections

from ..clients.client import in_doubt
from ..tenants import COUNTERS, FIRST_WH
from .world import NEVER, grouped

Bill = collections.namedtuple("Bill", "write age")
Spell = collections.namedtuple("Spell", "start end days")
Spell.__doc__ = "The time in which a retention may have been in force."


class Estate:
    def __init__(self, world):
        self.bills = collections.defaultdict(dict)      # by schema and id
        self.additions = collections.defaultdict(list)  # by schema, table and id: the write and its amount
        self.rewrites = grouped((change for change in world.events["tenant_change"] if "days" not in change and change["outcome"] != "none"), lambda change: change["schema"])
        for write in (write for write in world.events["tenant_write"] if write["outcome"] != "none"):
            for schema, table, number, amount in write["effects"]:
                self.additions[schema, table, number].append((write, amount))
                self.rewrites[schema] += [write] * ((table, amount) == ("bills", 1))
            for (schema, _, number, _), age in zip(write["effects"], write["ages"]):
                self.bills[schema][number] = Bill(write, age)
        self.spells = collections.defaultdict(list)
        changes = [change for change in world.events["tenant_change"] if "days" in change and change["outcome"] != "none"]
        for name, alike in grouped(changes, lambda change: (change["schema"], change["source"])).items():
            for change in (change for change in alike if change["days"]):
                ends = [later["end"] for later in alike if later["start"] > change["end"] and later["outcome"] == change["outcome"] == "committed"]
                self.spells[name].append(Spell(change["start"], min(ends, default=NEVER), change["days"]))

    def may_have_expired(self, schema, source, age, start, end):
        return any(age and age > spell.days and start < spell.end and spell.start < end for spell in self.spells[schema, source])

    def may_lose_rows_during(self, answer, schema):
        """An UPDATE removes rows and adds them again, and so do most changes of a column."""
        return (any(self.may_have_expired(schema, source, NEVER, answer["start"], answer["end"]) for source in ("bills", "days"))
                or any(not precedes(rewrite, answer) and rewrite["start"] < answer["end"] for rewrite in self.rewrites[schema]))

    def due_in(self, answer, schema, source):
        if source == "totals":
            return set(COUNTERS)
        return {number for number, (write, age) in self.bills[schema].items()
                if precedes(write, answer) and not self.may_have_expired(schema, source, age, write["start"], answer["end"])}

    def possible_in(self, answer, schema, source):
        return set(COUNTERS) if source == "totals" else {number for number, bill in self.bills[schema].items() if bill.write["start"] < answer["end"]}

    def values_of(self, answer, schema, source, number):
        if source == "days":
            return range(1, 2)
        additions = self.additions[schema, source, number]
        least = sum(amount for write, amount in additions if precedes(write, answer) or amount == FIRST_WH)
        return range(least, 1 + sum(amount for write, amount in additions if write["start"] < answer["end"]))


def precedes(write, answer):
    return write["outcome"] == "committed" and write["end"] < answer["start"]


def answers(world, verdict):
    estate = Estate(world)
    for answer in world.events["tenant_answer"]:
        for schema, source, rows in answer["tables"]:
            numbers, possible = collections.Counter(number for number, *_ in rows), estate.possible_in(answer, schema, source)
            of_views = [64] * (source == "days")
            for promises, wrong, why in (
                ([21, 36], numbers.keys() - possible, "has rows that were not written to it"),
                ([3, *of_views], [number for number, count in numbers.items() if count > 1], "has rows twice"),
                ([1, 33, *of_views], estate.due_in(answer, schema, source) - numbers.keys(), "lacks confirmed rows that no retention can have taken"),
                (of_views or [40, 63], [row[:2] for row in rows if row[0] in possible and row[1] not in estate.values_of(answer, schema, source, row[0])], "has values that its writes do not add up to"),
                ([38, 40], [row for row in rows if set(row[2:]) - {1}], "lacks the default of a column"),
            ):
                verdict.check(promises, not wrong, answer, f"a tenant's `{source}` {why}", f"in {schema}: {wrong}")
            verdict.notes["tenants' tables compared"] += 1


def refusals(world, verdict):
    """A row may be too old, a snapshot may lose rows to a retention or an erasure, and a view's may be too short to be made longer yet."""
    estate = Estate(world)
    for event in world.events["tenant_write"] + world.events["tenant_change"] + world.events["tenant_answer"]:
        if "status" not in event or in_doubt(event):
            continue
        if event["kind"] == "tenant_write":
            has_reason = event["status"] == 410 and any(estate.may_have_expired(schema, source, age, 0, event["end"])
                                                        for (schema, *_), age in zip(event["effects"], event["ages"]) for source in ("bills", "days"))
        elif event["kind"] == "tenant_change":
            has_reason = event.get("source") == "days" and any(spell.start < event["start"] for spell in estate.spells[event["schema"], "days"])
        else:
            has_reason = event["status"] == 410 and any(estate.may_lose_rows_during(event, schema) for schema, *_ in event["tables"])
        verdict.check([6, 40], event["status"] == 200 or has_reason, event, f"a good {event['kind']} was refused with {event['status']} {event.get('code')}")
        verdict.notes["migrations beside rivals"] += event["kind"] == "tenant_change" and event["status"] == 200
