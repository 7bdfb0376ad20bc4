"""P20: a DELETE whose partition is frozen when its erasure falls due bars only its own district, and no other partition even meanwhile.

CONTROL=1 freezes no node.
"""
# Nightly: it takes longer than a few seconds.
from _looks import CONTROL, await_erasures, create, csv, expect_counts, far_partition, partitions_by_producer

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(9, erase_within_ms=9000) as c:
        assert c.healthy()
        create(c)
        snapshot = [c.save("t", f"p{it}", 0, csv((2 * it, it), (2 * it + 1, it))) for it in range(9)][-1]["snapshot"]
        homes = {int(producer[1:]): home for producer, home in partitions_by_producer(c).items()}
        far, replicas = far_partition(c)
        hit, away = next(it for it, home in homes.items() if home == far), [] if CONTROL else replicas
        c.sql(f"DELETE FROM t WHERE meter = {2 * hit}")
        c.pause(*away)
        assert until(lambda: c.ask("SELECT 1 FROM system.erasures WHERE erasing_through > 0")[1].get("rows"), 60), "the erasure did not begin"
        expect_counts(c, snapshot, {it: 2 for it, home in homes.items() if home != homes[hit]}, lost=[])
        for district in (it for it, home in homes.items() if home == homes[hit] and it != hit):
            status, answer = c.ask(f"SELECT count(*) FROM t WHERE district = {district}", as_of=snapshot, on_unreachable="refuse")
            demand(status != 410, f"a district that loses no row is refused for good while it is away: {answer}")
        c.resume(*away)
        await_erasures(c)
        expect_counts(c, snapshot, dict.fromkeys(homes, 2), lost=[hit])
