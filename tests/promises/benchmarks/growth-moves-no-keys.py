"""Six workers are doubled. After 45 rounds of readings, no partition gets over 1.5 times the mean of the new rows.
The new workers then retire. CONTROL=1 lets no meter move to another collector."""
import asyncio

import numpy as np

from _load import CONTROL, demand
from _meters import stress


@stress(nodes=6, collectors=100, period_s=2, live=False)
async def _(load):
    c, load.roams = load.c, not CONTROL

    async def rows():
        return np.array([it["rows"] for it in (await load.health())["partitions"]])

    async def retire():
        for node in list(c.nodes)[6:]:
            load.avoided.add(node)
            await asyncio.to_thread(c.cli, "retire", "--node", node)

    await load.fill(load.ticks, 1)
    await load.go_live(30, 10)
    await load.phase("warm-up", 30)
    await load.phase("calm", 10)
    await asyncio.to_thread(c.cli, "up", "--nodes", "12")
    await load.phase("twelve workers", 30)
    for name in "after 15 rounds", "after 30 rounds", "after 45 rounds":
        before = await rows()
        await load.phase(name, 30)
        new = await rows() - before
        print(f"{name}, the partitions' new rows: {new}; problems: {(await load.health())['problems']}")
    await load.phase("six retire", retire())
    await load.mend("six workers again", lambda: None, [])
    await load.phase("afterwards", 10)
    await load.finish()
    demand(new.max() <= 1.5 * new.mean(), f"the fullest partition gets {new.max() / new.mean():.2f} means of the new rows (mark 1.5), and the emptiest {new.min() / new.mean():.2f}")
