"""Six workers whose disks are 80% full get six new ones of the same size. The load then goes on for four minutes, and all its rows would
fill under two thirds of the twelve disks. No batch may wait for over 10 s, and no query may fail.
Ten columns of noise make the disks fill so fast. CONTROL=1 leaves out the primary key."""
import asyncio
import shutil
import subprocess

from _load import CONTROL, DASHBOARDS, clock, demand
from _meters import LOOKUPS, WRITES, stress

DISK_MB = 250


def small_disks(c):
    for nth in range(12):
        (folder := c.folder / f"n{nth}/data").mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m", "tmpfs", folder], check=True)


@stress(nodes=6, collectors=100, each=200, ticks=288, step_s=300, period_s=2, padding=10, keyed=not CONTROL, live=False, prepare=small_disks)
async def _(load):
    c, names = load.c, [f"minute {nth}" for nth in (1, 2, 3, 4)]

    def percents():
        return [round(100 * (it := shutil.disk_usage(c.data(node))).used / it.total) for node in c.nodes]

    async def watch():
        for _ in range(3):
            rows = load.rows_saved
            await asyncio.sleep(20)
            saved, state = load.rows_saved - rows, await load.health()
            print(f"{saved / 20:6.0f} rows a second; disks {percents()}; partitions", ", ".join(f"{' '.join(it['replicas'])}: {it['rows'] // 1000}k" for it in state["partitions"]))

    await load.fill(load.ticks, 3, lambda: max(percents()) >= 76)
    await load.go_live(20, 5)
    await load.phase("calm", 10)
    deadline = clock() + 90
    while sum(percents()) < 6 * 80 and max(percents()) < 84 and clock() < deadline:
        await asyncio.sleep(1)
    print("before the growth, the disks are so many percent full:", percents())
    await asyncio.to_thread(c.cli, "up", "--nodes", "12")
    for name in names:
        await load.phase(name, watch())
    print(*(await load.health())["problems"], sep="; ")
    await load.finish(grace_s=10)
    writes, queries = ([it for name in names for it in load.during(name, kinds)] for kinds in (WRITES, DASHBOARDS + LOOKUPS))
    held, failed = sum(it.seconds > 10 or it.failed for it in writes), sum(it.failed for it in queries)
    demand(not held and not failed, f"{held} of {len(writes)} batches waited for over 10 s, the longest {max(it.seconds for it in writes):.0f} s,"
           f" and {failed} of {len(queries)} queries failed (marks 0)")
