"""Ten seconds after a gateway that does not lead has slowed to a tenth, the writes that are sent to its site's workers have a median
within three times that of the calm, and the status names it. CONTROL=1 slows a worker of that site instead."""
from _load import CONTROL, demand, stress


@stress(collectors=500, hours=12, batches_per_s=50, queries_per_s=30)
async def _(load):
    await load.phase("calm", 12)
    leader = await load.leader()
    gateway = next(it for it in ("n2", "n1") if it != leader)
    site = [it for it in load.c.nodes if int(it[1:]) % 3 == int(gateway[1:])]
    slow = site[-1] if CONTROL else gateway
    with load.stutter(slow, 180, 20):
        await load.phase("at first", 10)
        await load.phase("slow", 15)
        problems = (await load.health("n0"))["problems"]
    await load.finish({"at first": [slow], "slow": [slow]})
    others = (set(load.c.nodes) - set(site)) | {slow}
    demand(load.during("slow", ["write"], others), "no write went to that site's workers")
    slower = load.worse(50, "slow", ["write"], without=others)
    print(f"that site's writes: {load.ms(50, 'slow', ['write'], others):.0f} ms; problems: {problems}")
    demand(slower <= 3 and any(it.endswith(slow) for it in problems), f"the median of that site's writes is {slower:.0f} times that of the calm (mark 3), and the problems are {problems}")
