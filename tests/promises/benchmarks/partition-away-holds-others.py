"""All three replicas of a partition are dead for 25 s. A batch, a dashboard or a lookup that needs none of its rows has no error,
and waits for 2 s at most. REGIONS=1 has three regions, and kills one with its gateways."""
import json
import os

import numpy as np

from _load import HOUR, STATS, demand
from _meters import stamp, stress

REGIONS = bool(os.environ.get("REGIONS"))


@stress(nodes=18 if REGIONS else 12, flags=["--regions", "3"] * REGIONS)
async def _(load):
    async def rows_by_meter(**fields):
        reply = await load.ask("census", f"SELECT meter_id, count(*) FROM readings WHERE ts < {stamp(load.zero - 7200)} AND date_part('second', ts) = 0 GROUP BY 1", fields=fields)
        counts = dict(map(tuple, json.loads(reply[1])["rows"]))
        return np.array([counts.get(int(it), 0) for it in load.ids])

    async def look(due, nth):
        district = load.rng.choice(spared_districts)
        sql = f"SELECT {STATS}, {HOUR} FROM readings WHERE district = 'd{district:03}' AND {load.window(1)} GROUP BY {HOUR}"
        if reply := await load.ask("spared dashboard", sql, due, load.gateway(nth)):
            load.note(reply, "district", district, 1)

    async def look_up(due, nth):
        meter = load.rng.choice(spared_meters)
        if reply := await load.ask("spared lookup", f"SELECT count(*), sum(kwh), {HOUR} FROM readings WHERE meter_id = {load.ids[meter]} GROUP BY 3", due, load.gateway(nth)):
            load.note(reply, "meter", meter, 0)

    async def report(kind, due, collector, ticks, plain=load.report):
        await plain("spared write" if kind == "write" and is_spared[load.members[collector]].all() else kind, due, collector, ticks)

    state = await load.health()
    voters = {it["id"] for it in state["nodes"] if it["voter"]}
    victims = min((sorted(it["replicas"]) for it in state["partitions"]), key=lambda it: len(voters & {*it}))
    if REGIONS:
        region = {name: it["region"] for name, it in load.c.nodes.items()}
        victims = [it for it in region if region[it] == region[victims[0]]]
    load.roams, whole = False, await rows_by_meter()
    await load.phase("calm", 10)
    await load.strike("the first second", load.c.kill, victims, 1)
    is_spared = await rows_by_meter(on_unreachable="partial") == whole
    spared_meters = list(map(int, np.flatnonzero(is_spared)))
    spared_districts = [int(it) for it in np.unique(load.district) if is_spared[load.district == it].all()]
    print(f"{victims} have rows of {1 - is_spared.mean():.0%} of the meters, and none of {len(spared_districts)} districts")
    load.report, schedules = report, len(load.schedules)
    load.every(10, look)
    load.every(10, look_up)
    load.sick["a partition away"] = victims
    await load.phase("a partition away", 25)
    [it.cancel() for it in load.schedules[schedules:]]
    del load.report
    await load.mend("back", load.c.start, victims)
    await load.phase("afterwards", 10)
    await load.finish()
    misses = []
    for kind in "spared write", "spared dashboard", "spared lookup":
        requests = load.during("a partition away", [kind])
        held = sum(it.seconds > 2 or bool(it.errors) or it.failed for it in requests)
        misses += [f"{held} of {len(requests)} {kind}s had an error or waited for over 2 s (mark 0)"] * bool(held)
    demand(not misses, "; ".join(misses))
