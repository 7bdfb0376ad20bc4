"""Replacing batches inside the dashboards' window leaves their p99 within five times that of the calm. CONTROL=1 only adds the batches."""
from _load import CONTROL, clock, demand, stress


@stress()
async def _(load):
    async def times_and_batch(nth, hours):
        collector, ago = (1900 + 737 * nth) % load.collectors, [900 + 1800 * it for it in range(nth % 3, 2 * hours)] or [900]
        return collector, ago, await load.save(clock(), collector, ago, "original")

    async def replace(due, originals, nth):
        collector, ago, original = originals[nth % len(originals)]
        originals[nth % len(originals)] = collector, ago, await load.save(due, collector, ago, "replacement", None if CONTROL else original)

    small = [await times_and_batch(nth, 1) for nth in range(20)]
    large = [await times_and_batch(nth, 20) for nth in range(20, 50)]
    await load.phase("calm", 15)
    for name, per_second, originals in ("one batch each second", 1, small), ("three of 20 hours each second", 3, large):
        trickle = load.every(per_second, lambda due, nth, originals=originals: replace(due, originals, nth))
        await load.phase(name, 20)
        trickle.cancel()
    await load.phase("after the last", 10)
    await load.finish()
    ratios = {name: round(load.worse(99, name), 1) for name in list(load.phases)[1:]}
    demand(max(ratios.values()) <= 5, f"the dashboards' p99 is so many times that of the calm, where 5 is the mark: {ratios}")
