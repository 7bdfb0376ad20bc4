"""The errors that plant.py plants in the tables with primary keys. Each is listed with the promise that it breaks."""
import copy

from .judge.keys import AT, Table
from .keyed import EVERY_ROW
from .rows import NULL, SECOND


def first(candidates):
    return copy.deepcopy(next(iter(candidates)))


def answers(world, name, is_wanted):
    return (answer for answer in reversed(world.events["keyed_answer"]) if answer["table"] == name and answer.get("rows") and is_wanted(answer))


def last_reading(world, name, promise=None, has_retractions=False):
    return first(answers(world, name, lambda answer: answer["asked"] == EVERY_ROW and answer.get("also_tests") == promise and bool(answer.get("less")) == has_retractions))


def rivalries(table, answer):
    """Each row of an answer with each other version of its key that had been saved by then."""
    for row in answer["rows"]:
        for version in table.versions[row[0]][table.key_of(row)] if table.is_known(row[0], answer["snapshot"]) else []:
            if version.row != row and version.born <= answer["snapshot"]:
                yield row, version


def with_loser(world, answer, is_wanted=lambda row, loser: True):
    row, loser = next(pair for pair in rivalries(Table(world, answer["table"]), answer) if is_wanted(*pair))
    row[:] = loser.row
    return [answer]


def a_lower_version_wins(world):
    answer = last_reading(world, "versioned")
    return with_loser(world, answer, lambda row, loser: loser.row[AT["version"]] < row[AT["version"]] and loser.died > answer["snapshot"])


def an_earlier_batch_wins(world):
    answer = last_reading(world, "latest")
    return with_loser(world, answer, lambda row, loser: loser.row[AT["b"]] != row[AT["b"]] and loser.died > answer["snapshot"])


def an_earlier_row_of_a_batch_wins(world):
    return with_loser(world, last_reading(world, "latest"), lambda row, loser: loser.row[AT["b"]] == row[AT["b"]])


def a_removed_version_still_wins(world):
    answer = last_reading(world, "latest")
    return with_loser(world, answer, lambda row, loser: loser.died <= answer["snapshot"])


def a_meter_that_moved_counts_twice(world):
    answer = last_reading(world, "registry")
    answer["rows"].append(next(loser.row for row, loser in rivalries(Table(world, "registry"), answer) if loser.row[AT["district"]] != row[AT["district"]]))
    return [answer]


def a_retraction_revives_nothing(world):
    answer, table = last_reading(world, "latest"), Table(world, "latest")
    answer["rows"].remove(next(row for row, loser in rivalries(table, answer) if loser.died <= answer["snapshot"] and loser.row == table.row_of(row, loser.died - 1)))
    return [answer]


def a_part_of_a_batch_is_not_listed(world):
    listing = first(event for event in world.events["keyed_listing"] if len(event.get("lines", [])) == 1 and len(event["lines"][0].get("parts", [])) > 1)
    listing["lines"][0]["rows"] -= listing["lines"][0]["parts"].pop()["rows"]
    return [listing]


def known_events(world, kind):
    table = Table(world, "latest")
    return (event for event in table.succeeded(kind) if table.is_known(event["meter"], event["snapshot"]))


def an_update_is_lost(world):
    write = first(write for write in known_events(world, "write") if write["form"] == "UPDATE" and write["rows"])
    write["rows"][0][AT["kwh"]] -= 1
    return [write]


def a_taken_key_is_inserted(world):
    write = first(write for write in known_events(world, "write") if write["form"] == "DO UPDATE" and write["rows"][0][AT["was"]] != NULL)
    return [write | {"form": "INSERT", "rows": [write["row"]]}]


def a_delete_counts_a_superseded_row(world):
    deletion = first(known_events(world, "deletion"))
    return [deletion | {"count": deletion["count"] + 1}]


def one_row_less(world, name, is_wanted):
    table = Table(world, name)
    answer = first(answers(world, name, lambda answer: is_wanted(answer) and table.known_part(answer["asked"], answer["snapshot"], answer["rows"])))
    answer["rows"].remove(table.known_part(answer["asked"], answer["snapshot"], answer["rows"])[0])
    return [answer]


def a_lookup_misses_a_partition(world):
    return one_row_less(world, "keyless", lambda answer: "as_of" not in answer and "keys" not in answer["asked"] and answer["asked"]["where"])


def a_keyed_view_subtracts_too_much(world):
    return one_row_less(world, "versioned", lambda answer: "as_of" not in answer and answer["asked"].get("names_the_view"))


def a_cache_subtracts_too_much(world):
    return one_row_less(world, "latest", lambda answer: "as_of" not in answer and answer["asked"].get("keys") == ["district"])


def a_look_back_misses_a_superseded_row(world):
    return one_row_less(world, "latest", lambda answer: "as_of" in answer and answer["node"] != "backup")


def a_backup_has_a_superseded_row(world):
    return with_loser(world, last_reading(world, "latest", 53))


def a_restore_changes_the_winner(world):
    return with_loser(world, last_reading(world, "latest", 54))


def a_restored_retraction_does_nothing(world):
    return [last_reading(world, "latest", 54, has_retractions=True) | {"rows": last_reading(world, "latest", 54)["rows"]}]


def a_row_expires_early(world):
    answer = first(answers(world, "recent", lambda answer: answer["node"] != "backup" and "keys" not in answer["asked"] and answer["rows"][0][AT["ts"]] > (answer["end"] - 10) * SECOND
                           and answer["rows"][0][0] not in Table(world, "recent").hazy))
    return [answer | {"rows": answer["rows"][1:]}]


def a_transaction_commits_on_what_has_changed(world):
    write = first(write for write in known_events(world, "write") if write.get("is_transaction") and write["rows"])
    write["rows"][0][AT["was"]] += 1
    return [write]


def a_give_up_brings_a_removed_row_back(world):
    table = Table(world, "latest")
    answer = first(table.succeeded("remains"))
    return with_loser(world, answer, lambda row, loser: loser.died <= answer["snapshot"])


def a_retry_saves_no_lost_part(world):
    table = Table(world, "collected")
    answer, retried = first(table.succeeded("remains")), {retry["seq"] for retry in table.succeeded("retry") if not retry["duplicate"]}
    answer["rows"].remove(next(row for row in answer["rows"] if row[AT["b"]] in retried))
    return [answer]


PLANTS_OF_KEYS = [
    (a_lower_version_wins, 61), (an_earlier_batch_wins, 61), (an_earlier_row_of_a_batch_wins, 61), (a_removed_version_still_wins, 61),
    (a_meter_that_moved_counts_twice, 61), (a_retraction_revives_nothing, 61), (a_part_of_a_batch_is_not_listed, 62),
    (an_update_is_lost, 63), (a_taken_key_is_inserted, 63), (a_delete_counts_a_superseded_row, 28), (a_lookup_misses_a_partition, 19),
    (a_keyed_view_subtracts_too_much, 16), (a_cache_subtracts_too_much, 17), (a_look_back_misses_a_superseded_row, 20),
    (a_backup_has_a_superseded_row, 53), (a_restore_changes_the_winner, 54), (a_restored_retraction_does_nothing, 54),
    (a_row_expires_early, 33), (a_transaction_commits_on_what_has_changed, 63), (a_give_up_brings_a_removed_row_back, 49), (a_retry_saves_no_lost_part, 62),
]
