"""P44, D76: all workers are killed and started under the load. For five seconds they then get a twentieth of a core each, as where many share a
machine. No query has an error, and ten seconds after the start the usual latency is back. CONTROL=1 leaves the workers alone."""
import asyncio

from _load import CONTROL, DASHBOARDS, clock, demand
from _meters import stress


@stress(nodes=12)
async def _(load):
    workers = [] if CONTROL else [node for node in load.c.nodes if node not in load.gateways]

    async def restart():
        await asyncio.to_thread(load.c.kill, *workers)
        await asyncio.to_thread(load.c.cli, "up")
        began = clock()
        while clock() < began + 5:
            load.c.pause(*workers)
            await asyncio.sleep(0.19)
            load.c.resume(*workers)
            await asyncio.sleep(0.01)
        await asyncio.sleep(5)

    await load.phase("calm", 12)
    await load.phase("the restart", restart())
    await load.phase("afterwards", 12)
    await load.finish()
    errors = [error for request in load.during("the restart", DASHBOARDS) for error in request.errors]
    demand(not errors, f"{len(errors)} errors, such as {errors[:1]}")
    demand(not (misses := load.misses("afterwards")), misses)
