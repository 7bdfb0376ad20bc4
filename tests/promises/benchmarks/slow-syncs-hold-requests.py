"""While each sync takes 3 s at a worker, or 0.4 or 1 s at the ledger's leader, no request at another node has an error or waits for over 2 s.
CONTROL=1 slows a voter that does not lead."""
from _load import CONTROL, demand
from _meters import stress


@stress()
async def _(load):
    await load.phase("calm", 12)
    names = []
    for what, ms in ("a worker", 3000), ("the leader", 1000), ("the leader", 400):
        leader = await load.leader()
        slow = "n10" if what == "a worker" else next(it for it in ("n3", "n4") if it != leader) if CONTROL else leader
        names += [f"syncs of {ms} ms at {what}", f"after {ms} ms"]
        slowness = load.slow_disk(slow, ms)
        await load.strike(names[-2], lambda _: slowness.__enter__(), [slow], 12)
        print(f"{names[-2]}, {slow}: {await load.leader()} leads")
        await load.mend(names[-1], lambda _: slowness.__exit__(None, None, None), [slow])
    await load.finish()
    requests = [it for name in names for it in load.during(name)]
    errors, longest = sum(bool(it.errors) or it.failed for it in requests), max(it.seconds for it in requests)
    demand(not errors and longest <= 2, f"{errors} requests had an error (mark 0), and the longest took {longest:.1f} s (mark 2)")
