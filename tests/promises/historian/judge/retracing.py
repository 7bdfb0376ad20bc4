"""Rules for looks far back. Their answers are recomputed like any other; here it is the refusals, and the snapshots that stand for times."""
import collections

from ..queries import tables_of
from ..rows import DISTRICT_SHARES, columns_of
from .world import NEVER, is_whole_census

MOST_REMOVALS = 512  # Beyond that, neighbouring ones are remembered as one.
MOST_LAG_S = 60
SURELY_ERASED_S = 30

Removal = collections.namedtuple("Removal", "born died where")
Removal.__doc__ = "It took rows that match `where` from the snapshots in between."


def hull_of(times):
    return [["ts", ">=", min(times)], ["ts", "<=", max(times)]]


def can_be_met(where):
    """Whether some time and district meet all these conditions."""
    first = max((n + (sign == ">") for column, sign, n in where if column == "ts" and sign in (">", ">=", "=")), default=-NEVER)
    last = min((n - (sign == "<") for column, sign, n in where if column == "ts" and sign in ("<", "<=", "=")), default=NEVER)
    districts = set(range(len(DISTRICT_SHARES))).intersection(*(n if sign == "IN" else [n] for column, sign, n in where if column == "district"))
    return first <= last and bool(districts)


def may_bar(removals, snapshot, where):
    return len(removals) > MOST_REMOVALS or any(removal.born <= snapshot < removal.died and can_be_met(removal.where + where) for removal in removals)


def removals_of(world, table):
    """A DELETE reaches as far as its condition allows: under faults, nobody may be there to tell which rows it took."""
    removals = [Removal(0, deletion.snapshot, deletion.statement["where"] or []) for deletion in world.deletions[table]]
    for life in world.lives_of_table[table]:
        if life.died != NEVER:
            columns = columns_of(life.batch)
            removals.append(Removal(life.born, life.died, [*hull_of(columns["ts"].tolist()), ["district", "IN", columns["district"].tolist()]]))
    return removals


def doubts_of(world, table, before=NEVER):
    return [Removal(0, NEVER, event["where"] or []) for event in world.events["deletion"]
            if event["table"] == table and event["start"] < before and event.get("code") in ("no_reply", "in_doubt")]


def looks_back(world, table):
    """Those at this table alone whose refusals can be judged."""
    destroyed = min((fault["start"] for fault in world.events["fault"] if fault["name"] == "destroy"), default=NEVER)
    upgraded = max((world.seen.before(fault["end"]) for fault in world.events["fault"] if fault["name"] == "upgrade"), default=0)  # Earlier releases kept no gaps.
    return [event for event in world.events["answer"]
            if event.get("as_of", 0) > upgraded and tables_of(event["query"]) == [table] and event["end"] <= destroyed and not world.is_hazy(table, NEVER - 1)]


def expiries(world, verdict):
    """A batch has expired by the first census that lacks it. Of those that expire together, only the first and last time are remembered."""
    censuses = sorted((answer["snapshot"], {row[0] for row in answer["rows"]}) for answer in world.succeeded("answer") if answer["complete"] and is_whole_census(answer["query"], "fleeting"))
    ends = [(life.batch, next((snapshot for snapshot, tags in censuses if snapshot >= life.born and life.batch["tag"] not in tags), NEVER)) for life in world.lives_of_table["fleeting"]]
    ends += [(world.batches[tag], NEVER) for tag in world.loose]
    removals = removals_of(world, "fleeting")
    for event in looks_back(world, "fleeting"):
        if event.get("status") == 410:
            gone = [batch for batch, end in ends if end > event["as_of"] and world.may_have_expired(batch["tag"], event["end"])]
            expiry = [Removal(0, NEVER, hull_of([batch["newest"] - span for batch in gone for span in (0, batch["span"])]))] if gone else []
            made = [removal for removal in removals if removal.died <= world.seen.before(event["end"] + SURELY_ERASED_S)] + doubts_of(world, "fleeting", event["end"])
            verdict.check([20, 33], may_bar(made + expiry, event["as_of"], event["query"]["where"]), event, "a look back was refused though no expiry or removal reaches its times")


def refusals(world, verdict):
    erasure_s = world.events["trial"][0]["settings"]["erase_within_ms"] / 1000 + SURELY_ERASED_S
    for table in ("archived", "mended", "spread"):
        removals, doubts = removals_of(world, table), doubts_of(world, table)
        for event in looks_back(world, table):
            if event.get("status") == 410:
                made = [removal for removal in removals if removal.died <= world.seen.before(event["end"] + SURELY_ERASED_S)]
                where = event["query"]["where"]
                reach = "districts" if may_bar(made + doubts, event["as_of"], [condition for condition in where if condition[0] == "ts"]) else "times"
                verdict.check([20], may_bar(made + doubts, event["as_of"], where), event, f"a look back was refused though no removal reaches its {reach}")
            elif event.get("status") == 200:
                erased = world.seen.before(event["start"] - erasure_s)
                verdict.notes["answers looked past an erasure"] += any(event["as_of"] < removal.died <= erased for removal in removals)


def times(world, verdict):
    saves = [save for save in world.succeeded("save") if not save["duplicate"]]
    began = min((save["end"] for save in saves), default=NEVER)
    for event in world.events["answer"]:
        if not (time := event.get("as_of_time")) or event.get("status") not in (200, 400, 404, 410):
            continue
        faults = [fault for fault in world.events["fault"] if fault["start"] - MOST_LAG_S < time < fault["end"] + 2 * MOST_LAG_S]
        if event["status"] == 400:
            is_clock_wrong = any("clocks" in fault and fault["start"] < event["end"] and event["start"] < fault["end"] for fault in world.events["fault"])
            verdict.check([20], is_clock_wrong, event, "a past time was refused as a bad one")
        elif event["status"] != 200:
            verdict.check([20], faults and event["status"] == 410 or time < began + MOST_LAG_S, event, "a time was refused though there was no outage")
        elif not any("clocks" in fault and fault["aim"] == "all" for fault in faults):
            is_stale = world.has_changed("readings", event["snapshot"], world.seen.before(time - MOST_LAG_S))
            is_later = any(save["start"] > time and save["snapshot"] <= event["snapshot"] for save in saves if world.saves[save["table"], save["producer"], save["seq"]][0] is save)
            verdict.check([20], not is_stale, event, "the snapshot for a time had ceased to hold over a minute before")
            verdict.check([20, 47], not is_later, event, "the snapshot for a time has a batch that was sent later")
