"""With 30 ms between sites, and scans and backlogs on top of the usual load, killing a worker, a gateway, the leader or its whole site
fails no request at another site, and holds none up for over 2 s. Nor does freezing a worker."""
import asyncio

from _distance import distant
from _load import DASHBOARDS, ad_hoc, demand, stress


@stress(hours=6, flags=distant(9, 30))
async def _(load):
    c, without = load.c, {}

    def site_of(node):
        return [it for it in c.nodes if c.nodes[it]["site"] == c.nodes[node]["site"]]

    async def strike(harm, victims):
        await asyncio.sleep(1)  # The requests in flight belong to this phase.
        await asyncio.to_thread(harm, *victims)
        await asyncio.sleep(4)

    load.every(3, lambda due, _: load.ask("ad hoc", ad_hoc(load.rng), due, keep=False))
    load.every(200, lambda due, nth: load.save(due, nth % 1000, [48 * 3600 - nth // 50], "backlog"))
    await load.phase("calm", 5)
    for name, harm, undo, choose in [
        ("a worker is killed", c.kill, c.start, lambda _: ["n8"]),
        ("a worker freezes", c.pause, c.resume, lambda _: ["n7"]),
        ("a gateway is killed", c.kill, c.start, lambda leader: [next(it for it in load.gateways if it != leader)]),
        ("the leader is killed", c.kill, c.start, lambda leader: [leader]),
        ("the leader's site is killed", c.kill, c.start, site_of),
    ]:
        victims = choose(await load.leader())
        without[name] = site_of(victims[0])
        await load.phase(name, strike(harm, victims))
        await asyncio.to_thread(undo, *victims)
        assert await asyncio.to_thread(c.healthy)
    await load.finish(without)
    requests = [it for name, site in without.items() for it in load.during(name, ["write", "ad hoc", "backlog", *DASHBOARDS], site)]
    errors, longest = [error for it in requests for error in it.errors], max(requests, key=lambda it: it.seconds)
    print(f"{len(requests):,} requests at other sites; the longest, a {longest.kind}, took {longest.seconds:.2f} s")
    demand(not errors and longest.seconds <= 2, f"{len(errors)} failed {errors[:3]}, and the longest took {longest.seconds:.2f} s (mark 2)")
