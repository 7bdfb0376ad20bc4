"""The errors that plant.py plants in views with a retention, in looks far back and in regions. Each is listed with the promise that it breaks."""
from .judge.keys import AT
from .judge.lasting import Table
from .judge.retracing import doubts_of, looks_back, may_bar, removals_of
from .judge.world import NEVER
from .keyed import METERS_OF_A_COHORT
from .lasting import LASTING_TABLES
from .plant_keys import first
from .rows import SECOND

BEFORE_ALL_ROWS = [["ts", "<=", 0]]


def last_reading(table, source="fine", is_restored=False):
    return first(answer for answer in reversed(table.succeeded("answer")) if (answer["source"], answer["where"], answer["node"] == "backup") == (source, [], is_restored))


def expired_line(table, answer):
    """One that nothing was done to once it was saved."""
    plain = {version.row[AT["i"]] for lot in table.lots.values() for version in lot.versions
             if version.died == NEVER and version.born <= lot.ends[0] and all(erasure["meter"] != version.row[0] for erasure in lot.erasures)}
    return next(line for line in sorted(answer["rows"]) if line[0] not in table.hazy and line[4] in plain and line[1] < (answer["start"] - 60) * SECOND)


def an_expired_row_is_not_folded(world, name="by_batch", is_restored=False):
    answer = last_reading(table := Table(world, name), is_restored=is_restored)
    answer["rows"].remove(expired_line(table, answer))
    return [answer]


def a_row_is_folded_twice(world, is_restored=False):
    answer = last_reading(table := Table(world, "by_row"), is_restored=is_restored)
    line = expired_line(table, answer)
    line[-2:] = 2, 2 * line[-1]
    return [answer]


def a_restore_loses_history(world):
    return an_expired_row_is_not_folded(world, "by_key", is_restored=True)


def a_restore_folds_a_row_again(world):
    return a_row_is_folded_twice(world, is_restored=True)


def with_absent_row(table, is_wanted):
    answer = last_reading(table)
    rows = [version.row for lot in table.lots.values() for version in lot.versions if is_wanted(lot, version)]
    answer["rows"].append(next(line for line in table.lines_of(rows, []) if line not in answer["rows"]))
    return [answer]


def a_superseded_row_is_folded(world):
    return with_absent_row(Table(world, "by_key"), lambda lot, version: version.born <= lot.ends[0] and all(version.row not in lot.counting(end) for end in lot.ends) and version.died == NEVER)


def a_removed_row_is_folded(world):
    return with_absent_row(Table(world, "by_row"), lambda lot, version: version.died <= lot.ends[0])


def an_erased_group_returns(world):
    return with_absent_row(Table(world, "by_batch"), lambda lot, version: lot.erasures and version.died == NEVER)


def a_removal_reaches_an_expired_row(world):
    answer = last_reading(table := Table(world, "by_row"))
    removed = table.lines_of([version.row for lot in table.lots.values() for version in lot.versions if version.died != NEVER], [])
    answer["rows"].remove(next(line for line in answer["rows"] if line in removed))
    return [answer]


def a_query_of_the_table_sees_history(world):
    answer = last_reading(table := Table(world, "by_key"), "table")
    answer["rows"].append(expired_line(table, last_reading(table)))
    return [answer]


def merged_states_count_a_meter_twice(world):
    answer = last_reading(table := Table(world, "by_batch"), "merged")
    hazy = {meter // METERS_OF_A_COHORT for meter in table.hazy}
    return [answer | {"rows": [[cohort, rows, total, meters + (cohort not in hazy), median] for cohort, rows, total, meters, median in answer["rows"]]}]


def a_late_row_is_dropped_in_silence(world):
    table = Table(world, "by_key")
    return [first(save for save in table.succeeded("save") if save.get("expired_rows") and not save["duplicate"]) | {"expired_rows": 0}]


def a_delete_counts_a_row_that_the_view_keeps(world):
    table = Table(world, "by_row")
    deletion = first(deletion for deletion in table.succeeded("deletion") if deletion["meter"] not in table.hazy and deletion["count"] < sum(table.taken[deletion["id"]].values()))
    return [deletion | {"count": sum(table.taken[deletion["id"]].values())}]


def refused(answer):
    return [answer | {"status": 410, "code": "expired", "message": "planted"}]


def possible_removals(world, table):
    return removals_of(world, table) + [removal for _, removal in doubts_of(world, table)]


def any_erasure_bars_a_look_back(world):
    removals = possible_removals(world, "archived")
    return refused(first(answer for answer in world.succeeded("answer") if answer["table"] == "archived" and "as_of" in answer
                         and may_bar(removals, answer["as_of"], []) and not may_bar(removals, answer["as_of"], answer["query"]["where"])))


def a_deletion_in_doubt_bars_any_look_back(world):
    [look] = any_erasure_bars_a_look_back(world)
    lost = first(deletion for deletion in world.succeeded("deletion") if deletion["table"] == "archived")
    del lost["snapshot"]
    return [look, lost | {"status": 0, "code": "no_reply", "where": BEFORE_ALL_ROWS}]


def a_deletion_bars_snapshots_before_its_rows(world):
    """That is what an erasure does if it begins without knowing which rows were taken."""
    removals, look = possible_removals(world, "archived"), first(reversed(looks_back(world, "archived")))
    spans = ([condition for condition in deletion.statement["where"] if condition[0] == "ts"] for deletion in world.deletions["archived"] if deletion.snapshot < world.seen.before(look["end"]))
    snapshot = min(answer["as_of"] for answer in looks_back(world, "archived"))
    return refused(look | {"as_of": snapshot, "query": look["query"] | {"where": next(where for where in spans if not may_bar(removals, snapshot, where))}})


def a_keyed_deletion_bars_all_times(world):
    deletion = first(deletion for deletion in world.succeeded("keyed_deletion") if deletion["table"] != "registry" and len(deletion["where"]) == 1)
    look = first(answer for answer in reversed(world.succeeded("keyed_answer")) if answer["table"] == deletion["table"])
    return refused(look | {"as_of": deletion["snapshot"] - 1, "asked": {"where": BEFORE_ALL_ROWS}})


def a_deletion_amid_faults_bars_all_times(world):
    deletion = first(deletion for deletion in world.succeeded("lasting_deletion") if len(deletion["where"]) == 1)
    look = first(answer for answer in reversed(world.succeeded("lasting_answer")) if answer["table"] == deletion["table"] and answer["source"] == "table" and answer["node"] != "backup")
    return refused(look | {"as_of": deletion["snapshot"] - 1, "where": BEFORE_ALL_ROWS})


def any_erasure_bars_a_keyed_look_back(world):
    answers = [answer for answer in world.succeeded("keyed_answer") if answer["table"] == "collected" and "as_of" in answer and not answer["rows"]]
    return [forged for answer in answers[:20] for forged in refused(answer)]


def any_expiry_bars_a_look_back(world):
    tables = [Table(world, name) for name in LASTING_TABLES]
    return refused(first(answer for table in tables for answer in table.succeeded("answer") if answer["source"] == "table" and "as_of" in answer and not table.may_bar(answer)))


def any_expired_batch_bars_a_look_back(world):
    def is_about_the_future(answer):
        return answer | {"query": answer["query"] | {"where": [["ts", ">", NEVER - 1], ["district", "IN", [0]]]}, "as_of": max(world.removals("fleeting"), default=1)}
    return refused(is_about_the_future(first(looks_back(world, "fleeting"))))


def a_look_back_lacks_erased_rows(world):
    def is_removed(line):
        return any(life.died != NEVER for life in world.lives_of_tag[line[0]])
    answer = first(answer for answer in world.succeeded("answer") if answer["table"] == "archived" and "as_of" in answer and answer["query"].get("keys") == ["b"]
                   and answer["complete"] and any(map(is_removed, answer["rows"])) and not world.is_hazy("archived", answer["snapshot"]))
    return [answer | {"rows": [line for line in answer["rows"] if not is_removed(line)]}]


def with_times_off(world, seconds):
    return [answer | {"as_of_time": answer["as_of_time"] + seconds} for answer in world.succeeded("answer") if "as_of_time" in answer][::5]


def a_time_gets_a_later_snapshot(world):
    return with_times_off(world, -30)


def a_time_gets_a_stale_snapshot(world):
    return with_times_off(world, 70)


def a_partition_spans_regions(world):
    layout = first(world.events["layout"])
    layout["regions"][0].append("r9")
    return [layout]


PLANTS_OF_LASTING_VIEWS = [
    (an_expired_row_is_not_folded, 64), (a_row_is_folded_twice, 64), (a_superseded_row_is_folded, 64), (a_removed_row_is_folded, 64), (an_erased_group_returns, 64),
    (a_removal_reaches_an_expired_row, 64), (merged_states_count_a_meter_twice, 64), (a_late_row_is_dropped_in_silence, 64), (a_query_of_the_table_sees_history, 33),
    (any_expiry_bars_a_look_back, 20), (a_deletion_amid_faults_bars_all_times, 20), (a_delete_counts_a_row_that_the_view_keeps, 28), (a_restore_loses_history, 54), (a_restore_folds_a_row_again, 54),
]
PLANTS_OF_LOOKS_BACK = [
    (any_erasure_bars_a_look_back, 20), (any_erasure_bars_a_keyed_look_back, 20), (a_look_back_lacks_erased_rows, 20),
    (a_deletion_in_doubt_bars_any_look_back, 20), (a_deletion_bars_snapshots_before_its_rows, 20), (a_keyed_deletion_bars_all_times, 20),
    (any_expired_batch_bars_a_look_back, 20), (a_time_gets_a_later_snapshot, 20), (a_time_gets_a_stale_snapshot, 20),
]
PLANTS_OF_REGIONS = [(a_partition_spans_regions, 48)]
