"""P4, P31: a replacement that was never lost is a duplicate when it is repeated, also after another batch was given up.

CONTROL=1 loses nothing.
"""
# Nightly: a busy machine can miss one of its deadlines.
from lab import Cluster, case, demand, until
from _replicas import CONTROL, await_seal, files, flushed, give_up, is_erased, noise, put


@case
def _():
    with Cluster(1, epoch_batches=8, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT)")
        c.save("t", "p", 0, noise(0, 20_000))
        flushed(c)
        c.save("t", "p", 1, "id,v\n-1,1\n")
        replace = lambda: put(c, "t", "p/2?replaces=p/1", "id,v\n-1,2\n", seconds=10)
        snapshot = replace()[1]["snapshot"]
        for seq in range(3, 20):
            c.save("t", "p", seq, "id,v\n-2,1\n")
        assert until(lambda: is_erased(c), 60)
        await_seal(c, snapshot)
        c.kill("n0")
        if not CONTROL:
            max(files(c, "n0", "*.segment"), key=lambda it: it.stat().st_size).unlink()
        c.start("n0")
        assert (CONTROL or give_up(c, "t") == 1) and c.healthy()
        status, body = replace()
        demand(status == 200 and body["duplicate"], f"the repeat gets {status} {body}")
