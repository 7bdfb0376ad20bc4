"""Two workers of one partition die, while its third is sound and nine others are too. No batch has an error or waits for over 3 s.
CONTROL=1 kills two workers of different partitions."""
from _load import CONTROL, demand
from _meters import WRITES, stress


@stress()
async def _(load):
    state = await load.health()
    voters = {it["id"] for it in state["nodes"] if it["voter"]}
    one, other = sorted((sorted(it["replicas"]) for it in state["partitions"]), key=lambda it: len(voters & {*it}))[:2]
    victims = [one[0], (other if CONTROL else one)[1]]
    await load.phase("calm", 10)
    seconds = await load.strike("two workers dead", load.c.kill, victims, load.until("healthy", 150))
    load.phases["two workers dead"]["healthy"] = seconds
    await load.phase("the backlog comes", 15)
    await load.phase("afterwards", 10)
    await load.finish()
    writes = load.during("two workers dead", ["write"])
    held = sum(it.seconds > 2 for it in writes)
    print(f"{victims} held 1 partition of {len(state['partitions'])}; {held / len(writes):.0%} of the collectors' batches waited for over 2 s")
    writes = load.during("two workers dead", WRITES)
    errors, longest = sum(bool(it.errors) or it.failed for it in writes), max(it.seconds for it in writes)
    demand(not errors and longest <= 3, f"{errors} batches had an error (mark 0), and the longest took {longest:.1f} s (mark 3)")
