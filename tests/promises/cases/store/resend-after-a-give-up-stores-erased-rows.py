"""P32: a batch loses a row to an erasure, and is then given up. Its producer sends it again to a worker, as the runbook says, and gets a 409.

No folder may have the erased row afterwards. With CONTROL=1 nothing is lost, so the batch is a duplicate. The row may stay for WAIT_S, by default twice `erase_within_ms`.
"""
# Nightly: an erasure, a restart and a give-up take over 10 s.
import contextlib
import os
import shutil
import time

from lab import Cluster, case, demand, until

SECRET = "secQ7zr0x9f3kw"
BODY = f"meter,name\n1,{SECRET}\n2,other\n"


def holders(c):
    found = set()
    for node in c.nodes:
        for path in (c.data(node) / "shards").rglob("*"):
            with contextlib.suppress(OSError):
                found.update([node] * (SECRET.encode() in path.read_bytes()))
    return sorted(found)


def is_erased(c):
    return c.rows("SELECT done FROM system.erasures") == [[True]]


def give_all_up(c):
    c.kill(*c.nodes)
    for node in c.nodes:
        shutil.rmtree(c.data(node) / "shards", ignore_errors=True)
    c.start(*c.nodes)
    lost = until(lambda: (reply := c.call("GET", "/v1/tables/t/lost"))[0] == 200 and reply[1]["lost"], 60)
    c.insist("POST", "/v1/tables/t/lost/give-up", {"batches": sum(it["batches"] for it in lost)})
    assert c.healthy()


@case
def main():
    with Cluster(6, erase_within_ms=3000) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, name TEXT)")
        c.save("t", "p", 1, BODY)
        assert holders(c)
        c.sql("DELETE FROM t WHERE meter = 1")
        assert until(lambda: is_erased(c), 60) and not holders(c)
        if not os.environ.get("CONTROL"):
            give_all_up(c)
        status, reply = c.call("PUT", "/v1/tables/t/batches/p/1", BODY, node="n4", content_type="text/csv")
        assert status == 409 or reply["duplicate"], reply
        began = time.monotonic()
        print(f"after the {status} it is on {holders(c)}")
        until(lambda: not holders(c), int(os.environ.get("WAIT_S", "6")))
        left, waited = holders(c), time.monotonic() - began
        print(f"after {waited:.0f} s it is on {left}")
        demand(not left, f"{waited:.0f} s after the {status}, {left} have the erased row, and `done` is {is_erased(c)}")
