"""P1, P42, P65: the reads of one part of its folder fail while a sole node first starts on this release. Its files stay sound, so no row may be lost.

PARTS picks the parts, and CONTROL=1 lets no read fail.
"""
import os
import time

from _releases import CONTROL, EARLIER, last_words
from historian.record import Record
from historian.stage import Stage
from lab import case, demand


def attempt(part):
    with Stage(Record(), 1, 3, binary=EARLIER, epoch_batches=4) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (n INT)")
        for seq in range(60):
            c.save("t", "p", seq, "n\n1\n")
        time.sleep(8)  # The ledger leaves the batches' records to the manifests meanwhile.
        c.kill("n0")
        c.use_this_release()
        c.may_stop, c.faulty_part = True, part
        c.turn_dial("n0", failing_percent=0 if CONTROL else 100)
        c.start("n0")
        time.sleep(8)
        c.kill("n0")
        c.turn_dial("n0", failing_percent=0)
        c.start("n0")
        is_healthy = c.healthy(30)
        _, answer = c.ask("SELECT count(*) FROM t WHERE n % 2 = 1", timeout_ms=10_000)
        lost = str(c.call("GET", "/v1/tables/t/lost"))[:100]
        demand(is_healthy and answer.get("rows") == [[60]], f"after the reads of {part} failed, it gives {last_words(c) or answer}, and lists as lost {lost}")


@case
def _():
    for part in os.environ.get("PARTS", "shards ledger manifests witness").split():
        attempt(part)
