"""P28, P32, P43: a DELETE still awaits its erasure when old files are readmitted. After that erasure, one replica gets its
folder from between the two. The deleted row stays away. CONTROL=1 makes the DELETE after the readmission."""
# Nightly: it takes longer than a few seconds.
import os

from cases.replicas._old_shards import counts, erase, fill, keep, put_back
from lab import Cluster, case, demand, until

CONTROL = os.environ.get("CONTROL")


def restart(c, within_ms):
    c.cli("down")
    c.cli("up", f"--set=erase_within_ms={within_ms}")
    assert c.healthy()


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        holders = fill(c)
        keep(c, "older")
        assert erase(c, "id = 0")
        restart(c, 3_600_000)
        CONTROL or c.sql("DELETE FROM t WHERE id = 500")
        c.kill(*c.nodes)
        for holder in holders:
            put_back(c, holder, "older", readmit=holder == holders[0])
        c.start(*c.nodes)
        assert c.healthy()
        CONTROL and c.sql("DELETE FROM t WHERE id = 500")
        keep(c, "between")
        assert counts(c) == [999] * 3
        restart(c, 3000)
        assert until(lambda: c.ask("SELECT bool_and(done) FROM system.erasures")[1].get("rows") == [[True]], 60)
        assert c.healthy() and counts(c) == [999] * 3
        c.kill(holders[2])
        put_back(c, holders[2], "between")
        c.start(holders[2])
        assert c.healthy()
        found = [c.rows("SELECT id FROM t WHERE id = 500", node, cache=False) for node in c.nodes]
        demand(found == [[]] * 3, f"the deleted and erased row 500 is read as {found}, and the gateways count {counts(c)}")
