"""With 30 ms between sites, nine nodes lose three of their four cores for 20 s, twice, while scans and backlogs flood them. The dashboards
alone need more than is left. The ledger holds no election meanwhile, or while the nodes recover. CONTROL=1 leaves them their cores."""
import asyncio
import contextlib
import os
import pathlib

from _distance import distant
from _load import CONTROL, ad_hoc, demand, stress


@stress(hours=2, queries_per_s=450, flags=distant(9, 30))
async def _(load):
    cores = os.sched_getaffinity(load.c.nodes["n0"]["pid"])

    def confine(to):
        for node in load.c.nodes.values():
            for thread in pathlib.Path(f"/proc/{node['pid']}/task").iterdir():
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(int(thread.name), to)

    await load.phase("calm", 5)
    before = load.elections()
    for nth in 1, 2:
        confine(cores if CONTROL else [min(cores)])
        await load.phase(f"overload {nth}", asyncio.gather(load.backlogs(1000, 20), load.analysts(64, 10, "ad hoc", ad_hoc, fields={"timeout_ms": 10_000})))
        confine(cores)
        await load.phase(f"recovery {nth}", 8)
    elections = load.elections() - before
    await load.finish()
    demand(not elections, f"the ledger held {elections} elections")
