"""P20, P42, P49: disks that fail for some seconds cost no batch, not even a retracted one that only a look back needs."""
# Nightly: it takes longer than a few seconds.
import time

from historian.record import Record
from historian.stage import Stage
from lab import case, demand


@case
def _():
    with Stage(Record(), 9, 6) as c:
        c.cut([])
        assert c.has_disks and c.healthy()
        c.sql("CREATE TABLE t (n INT)")
        saved = c.save("t", "p", 1, "n\n7\n")["snapshot"]
        c.insist("DELETE", "/v1/tables/t/batches/p/1")
        assert c.healthy()
        holders = next(partition["replicas"] for partition in c.state()["partitions"] if partition["rows"])
        gateway = next(node for node in c.gateways() if node not in holders)
        c.stop_disks(*holders)
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            c.ask("SELECT sum(n) FROM t WHERE n % 2 = 1", gateway, as_of=saved, cache=False, timeout_ms=2000)
            time.sleep(0.2)
        c.reboot(*holders)
        c.heal()
        assert c.healthy()
        status, answer = c.ask("SELECT count(*) FROM t", as_of=saved)
        demand(status == 200 and answer["rows"] == [[1]], f"every disk is sound again, and a look back gets {status} {answer}")
