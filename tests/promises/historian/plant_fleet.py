"""The errors that plant.py plants in the fleet's tables and in a rolling upgrade. Each is listed with the promise that it breaks."""
from .fleet import tables_of
from .judge.fleet import Oracle
from .judge.world import NEVER
from .plant_keys import first


def forged(world, name, mistake, table=None, is_wanted=lambda answer: answer["node"] != "backup"):
    """The last answer to that query which is another if the tables are mistaken so."""
    oracle = Oracle(world)
    mistake(**oracle.tables)
    answers = (answer for answer in reversed(world.succeeded("fleet_answer"))
               if answer["asked"]["name"] == name and table in (None, *tables_of(answer["asked"])) and is_wanted(answer) and oracle.knows(answer["asked"], answer["snapshot"]))
    return [next(answer | {"lines": lines} for answer in answers if (lines := oracle.lines_at(answer["snapshot"], answer["asked"])) != answer["lines"])]


def keeps_superseded_rows(metered, **_):
    metered.columns["key"] = metered.born.argsort()


def a_pass_of_a_join_is_left_out(world):
    def mistake(planned, **_):
        planned.died[planned.columns["nth"] % 32 == 5] = 0
    return forged(world, "readings with plans", mistake)


def a_share_of_a_join_misses_a_retraction(world):
    return forged(world, "plans", lambda customers, **_: customers.died.fill(NEVER))


def a_shuffle_loses_one_group(world):
    def mistake(metered, **_):
        metered.died[metered.columns["nth"] == 23_456] = 0
    return forged(world, "every meter", mistake)


def a_total_does_not_subtract(world):
    return forged(world, "a total", keeps_superseded_rows)


def a_view_keeps_retracted_rows(world):
    return forged(world, "hours from a view", lambda metered, **_: metered.died.fill(NEVER))


def a_lookup_has_a_superseded_row(world):
    return forged(world, "a meter's rows", keeps_superseded_rows, "metered")


def a_lookup_has_another_meter(world):
    def mistake(planned, **_):
        planned.columns["kwh"][1:] = planned.columns["kwh"][:-1].copy()
    return forged(world, "a meter's window", mistake, "planned")


def one_register_is_decoded_wrongly(world):
    def mistake(metered, **_):
        metered.columns["register"][metered.places_at(NEVER - 1)[-1]] += 1
    return forged(world, "a census", mistake)


def a_restore_has_superseded_readings(world):
    return forged(world, "a census", keeps_superseded_rows, is_wanted=lambda answer: answer["node"] == "backup")


def a_quantile_has_drifted(world):
    oracle = Oracle(world)
    answer = first(answer for answer in reversed(world.succeeded("fleet_answer")) if answer["asked"]["name"] == "estimates" and oracle.knows(answer["asked"], answer["snapshot"]))
    district, meters, quantile = answer["lines"][0].split()
    answer["lines"][0] = f"{district} {meters} {float(quantile) * 0.85:.3f}"
    return [answer]


def a_lookup_is_stale(world):
    answers = [answer for answer in world.succeeded("fleet_answer") if answer["asked"]["name"] == "a meter's rows"]
    return [answers[0] | {field: answers[-1][field] for field in ("id", "start", "end")}]


def a_batch_with_a_shared_home_is_lost(world):
    def mistake(metered, **_):
        metered.died[(metered.columns["key"] == metered.columns["nth"]).nonzero()[0][-1]] = 0
    return forged(world, "a census", mistake)


def a_batch_with_a_shared_home_is_saved_twice(world):
    saves = sorted((save for save in world.succeeded("fleet_save") if save["producer"].startswith("household")), key=lambda save: (-save["seq"], -save["id"]))
    replay = first(save for save, earlier in zip(saves, saves[1:]) if save["seq"] == earlier["seq"])
    return [replay | {"duplicate": False}]


def an_upgrade_is_finalized_beside_an_old_node(world):
    return [first(event for event in reversed(world.events["finalization"]) if event["old"]) | {"ok": True}]


def a_new_command_is_used_too_soon(world):
    return [first(world.events["finalization"]) | {"users": ["n0"]}]


def an_old_release_runs_after_the_upgrade(world):
    return [first(event for event in world.events["command"] if 52 in event["promises"]) | {"ok": False}]


PLANTS_OF_THE_FLEET = [
    (a_pass_of_a_join_is_left_out, 18), (a_share_of_a_join_misses_a_retraction, 18), (a_shuffle_loses_one_group, 22), (a_total_does_not_subtract, 17),
    (a_view_keeps_retracted_rows, 17), (a_lookup_has_a_superseded_row, 17), (a_lookup_has_another_meter, 17), (one_register_is_decoded_wrongly, 13),
    (a_restore_has_superseded_readings, 54), (a_quantile_has_drifted, 14), (a_lookup_is_stale, 2),
]
PLANTS_OF_THE_THRONG = [(a_batch_with_a_shared_home_is_lost, 13), (a_batch_with_a_shared_home_is_saved_twice, 4)]
PLANTS_OF_ROLLOUTS = [(an_upgrade_is_finalized_beside_an_old_node, 65), (a_new_command_is_used_too_soon, 65), (an_old_release_runs_after_the_upgrade, 52)]
