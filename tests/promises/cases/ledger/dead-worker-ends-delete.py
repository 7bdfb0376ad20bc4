"""P32, P46: a dead worker whose partitions have gone to others ends no DELETE, and is named in `problems`.

Its folder still has the rows, so no erasure is called done until it has returned and erased them.
CONTROL=1 retires the dead worker.
"""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import os

from lab import Cluster, case, demand, until

CONTROL = bool(os.environ.get("CONTROL"))
DEAD, SECRET = "n8", "Zq8xVw3KpL"
# The ledger keeps at most 1,024 deletions of a table that await their erasure.
DELETIONS = 1100


def holds_a_partition(c, node):
    return any(node in it["replicas"] + it["leaving"] for it in c.state()["partitions"])


def files_with_the_secret(c, node):
    c.pause(node)
    found = [path for path in c.data(node).rglob("*") if path.is_file() and SECRET.encode() in path.read_bytes()]
    c.resume(node)
    return found


@case
def _():
    with Cluster(9, replace_after_ms=3000, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (v INT, name TEXT) WITH (placement = 'scattered')")
        for seq in range(30):
            c.save("t", "p", seq, f"v,name\n{seq},{SECRET}\n")
        c.save("t", "q", 0, "v,name\n" + "".join(f"{v},plain\n" for v in range(DELETIONS + 1)))
        assert c.healthy() and files_with_the_secret(c, DEAD)
        c.kill(DEAD)
        assert until(lambda: not holds_a_partition(c, DEAD), 90), f"{DEAD} is not replaced"
        if CONTROL:
            assert until(lambda: not c.insist("POST", f"/v1/nodes/{DEAD}/retire")["member"], 30)

        def delete(v):
            def ask():
                return c.ask(f"DELETE FROM t WHERE v = {v}")
            demand(until(lambda: ask()[0] == 200, 30), f"DELETE number {v + 1} is refused for 30 s")
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(delete, range(DELETIONS)))
        demand(c.rows("SELECT v FROM t") == [[DELETIONS]], "other rows are left than the one that was not deleted")

        def erasure():
            return c.rows("SELECT done, erased_through, waiting_for FROM system.erasures")[0]
        if not CONTROL:
            problems = c.state()["problems"]
            demand(DEAD in str(problems), f"the problems do not name {DEAD}: {problems}")
            done, through, waiting_for = erasure()
            demand(not done and not through and DEAD in str(waiting_for), f"{DEAD} has the rows, and the erasure says {erasure()}")
            c.start(DEAD)
        demand(until(lambda: erasure()[0], 90), f"with all members up the erasure stays at {erasure()}")
        for node in set(c.nodes) - {DEAD} if CONTROL else c.nodes:
            demand(not (files := files_with_the_secret(c, node)), f"the erasure is done, and the rows are in {files}")
        demand(c.healthy() and c.rows("SELECT v FROM t") == [[DELETIONS]], "the returned worker brings rows back")
