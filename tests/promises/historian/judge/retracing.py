"""Rules for looks far back. Their answers are recomputed like any other; here it is the refusals, and the snapshots that stand for times."""
import collections

import numpy as np

from ..queries import tables_of
from ..rows import DISTRICT_SHARES, columns_of
from .oracle import matches
from .world import NEVER, is_whole_census

MOST_REMOVALS = 512  # Beyond that, neighbouring ones are remembered as one.
MOST_LAG_S = 60
# A leader whose own clock is wrong has the others' time only as exactly as they answer.
SKEW_S = 2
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


def possible_rows(world, table):
    """Those that were saved, and those of the batches whose fate is unknown."""
    parts = [world.rows[table]]
    for event, tag in world.unsettled[table]:
        if all(life.born == NEVER for life in world.lives_of_tag[tag]):
            size = world.batches[tag]["size"]
            parts.append(columns_of(world.batches[tag]) | {"born": np.full(size, world.seen.before(event["start"])), "died": np.full(size, NEVER)})
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[-1]}


def retraction_of(batch, born, died):
    columns = columns_of(batch)
    return Removal(born, died, [*hull_of(columns["ts"].tolist()), ["district", "IN", columns["district"].tolist()]])


def deletion_of(table, rows, where, earliest, latest):
    """A DELETE between two snapshots reaches only the rows that it can have taken, whatever faults there were. If there are none, the list is empty.

    Their districts are remembered while other rows have those (sql.md, Looking back).
    """
    if where is None:
        return [Removal(0, latest, [])]
    taken = matches(rows, where) & (rows["born"] < latest) & (earliest <= rows["died"])
    if not taken.any():
        return []
    districts, staying = (set(rows["district"][chosen].tolist()) for chosen in (taken, ~taken & (rows["born"] < earliest) & (rows["died"] == NEVER)))
    is_remembered = table != "fleeting" and districts <= staying
    return [Removal(int(rows["born"][taken].min()), latest, where + hull_of(rows["ts"][taken].tolist()) + [["district", "IN", districts]] * is_remembered)]


def removals_of(world, table):
    rows = possible_rows(world, table)
    removals = [retraction_of(life.batch, life.born, life.died) for life in world.lives_of_table[table] if life.died != NEVER]
    return removals + [removal for deletion in world.deletions[table] for removal in deletion_of(table, rows, deletion.statement["where"], deletion.snapshot, deletion.snapshot)]


def doubts_of(world, table):
    """The removals whose outcome is unknown, each with the time at which it was sent. They excuse only the refusals that they reach."""
    rows = possible_rows(world, table)
    doubts = [(event["start"], retraction_of(life.batch, life.born, NEVER)) for event, tag in world.unsettled[table] for life in world.lives_of_tag[tag] if life.died == NEVER]
    return doubts + [(doubt["start"], removal) for doubt in world.doubts[table] for removal in deletion_of(table, rows, doubt["where"], world.seen.before(doubt["start"]), NEVER)]


def made_before(world, removals, doubts, time):
    return [removal for removal in removals if removal.died <= world.seen.before(time + SURELY_ERASED_S)] + [removal for start, removal in doubts if start < time]


def looks_back(world, table):
    """Those at this table alone whose refusals can be judged."""
    destroyed = min((fault["start"] for fault in world.events["fault"] if fault["name"] == "destroy"), default=NEVER)
    upgraded = max((world.seen.before(fault["end"]) for fault in world.events["fault"] if fault["name"] == "upgrade"), default=0)  # Earlier releases kept no gaps.
    return [event for event in world.events["answer"] if event.get("as_of", 0) > upgraded and tables_of(event["query"]) == [table] and event["end"] <= destroyed]


def expiries(world, verdict):
    """A batch has expired by the first census that lacks it. Of those that expire together, only the first and last time are remembered."""
    censuses = sorted((answer["snapshot"], {row[0] for row in answer["rows"]}) for answer in world.succeeded("answer") if answer["complete"] and is_whole_census(answer["query"], "fleeting"))
    ends = [(life.batch, next((snapshot for snapshot, tags in censuses if snapshot >= life.born and life.batch["tag"] not in tags), NEVER)) for life in world.lives_of_table["fleeting"]]
    ends += [(world.batches[tag], NEVER) for tag in world.loose]
    removals, doubts = removals_of(world, "fleeting"), doubts_of(world, "fleeting")
    for event in looks_back(world, "fleeting"):
        if event.get("status") == 410:
            gone = [batch for batch, end in ends if end > event["as_of"] and world.may_have_expired(batch["tag"], event["end"])]
            expiry = [Removal(0, NEVER, hull_of([batch["newest"] - span for batch in gone for span in (0, batch["span"])]))] if gone else []
            made = made_before(world, removals, doubts, event["end"])
            verdict.check([20, 33], may_bar(made + expiry, event["as_of"], event["query"]["where"]), event, "a look back was refused though no expiry or removal reaches its times")


def meets_a_forgotten_district(world, rows, removals, event):
    """A removal that took a district's last rows does not name it (sql.md, Looking back). It then bars each district that has no row left to clear it."""
    where, staying = event["query"]["where"], rows["died"] >= world.horizon(event["end"])
    times = [condition for condition in where if condition[0] == "ts"]
    named = [district for district in range(len(DISTRICT_SHARES)) if can_be_met([*where, ["district", "=", district]])]
    cleared = rows["district"][staying & (rows["born"] <= event["as_of"])]

    def forgets(removal):
        left = rows["district"][staying & (rows["born"] <= removal.died)]
        return any(column == "district" and sign == "IN" and not np.isin(list(districts), left).all() for column, sign, districts in removal.where)
    return not np.isin(named, cleared).all() and any(may_bar([removal], event["as_of"], times) and forgets(removal) for removal in removals)


def refusals(world, verdict):
    erasure_s = world.events["trial"][0]["settings"]["erase_within_ms"] / 1000 + SURELY_ERASED_S
    for table in ("archived", "mended", "spread"):
        removals, doubts, rows = removals_of(world, table), doubts_of(world, table), possible_rows(world, table)
        for event in looks_back(world, table):
            if event.get("status") == 410:
                made, where = made_before(world, removals, doubts, event["end"]), event["query"]["where"]
                reach = "districts" if may_bar(made, event["as_of"], [condition for condition in where if condition[0] == "ts"]) else "times"
                is_reached = may_bar(made, event["as_of"], where)
                is_forgotten = not is_reached and meets_a_forgotten_district(world, rows, made, event)
                verdict.notes["refusals met a forgotten district"] += is_forgotten
                verdict.check([20], is_reached or is_forgotten, event, f"a look back was refused though no removal reaches its {reach}")
            elif event.get("status") == 200:
                erased = world.seen.before(event["start"] - erasure_s)
                verdict.notes["answers looked past an erasure"] += any(event["as_of"] < removal.died <= erased for removal in removals)


def times(world, verdict):
    saves = [save for save in world.succeeded("save") if not save["duplicate"]]
    began = min((save["end"] for save in saves), default=NEVER)
    # An earlier release knows a time only to the minute, and leaves no stamps.
    finalized = [event["end"] for event in world.events["command"] if event.get("what") == "to finalize an upgrade" and "state" in event]
    is_upgraded = world.events["finalization"] or any(fault["name"] == "upgrade" for fault in world.events["fault"])
    stamped = max(finalized, default=NEVER) if is_upgraded else 0
    for event in world.events["answer"]:
        if not (time := event.get("as_of_time")) or event.get("status") not in (200, 400, 404, 410):
            continue
        faults = [fault for fault in world.events["fault"] if fault["start"] - MOST_LAG_S < time < fault["end"] + 2 * MOST_LAG_S]
        if event["status"] == 400:
            is_clock_wrong = any("clocks" in fault and fault["start"] < event["end"] and event["start"] < fault["end"] for fault in world.events["fault"])
            verdict.check([20], is_clock_wrong, event, "a past time was refused as a bad one")
        elif event["status"] != 200:
            verdict.check([20], (faults or time < stamped + MOST_LAG_S) and event["status"] == 410 or time < began + MOST_LAG_S, event, "a time was refused though there was no outage")
        elif not any("clocks" in fault and fault["aim"] == "all" for fault in faults):
            is_stale = world.has_changed("readings", event["snapshot"], world.seen.before(time - (MOST_LAG_S if time < stamped else SKEW_S if faults else 0)))
            is_later = any(save["start"] > time and save["snapshot"] <= event["snapshot"] for save in saves if world.saves[save["table"], save["producer"], save["seq"]][0] is save)
            verdict.check([20], not is_stale, event, "the snapshot for a time lacks a change that was confirmed before it")
            verdict.check([20, 47], not is_later, event, "the snapshot for a time has a batch that was sent later")
