"""P1, X36: two replicas that are damaged in different places lose nothing, also if their files are not equal.

The workers have 256 MiB, 512 MiB and 1 GiB, and so blocks of different sizes. n0 has lost 64 KB among the first rows,
n1 64 KB a little further on, and n2 its disk. CONTROL=1 gives all the same memory.
"""
# Nightly: it takes longer than a few seconds.
import json
import time

from lab import Cluster, case, demand
from _replicas import CONTROL, answer, files, flushed, lost, noise, overwrite, remove


@case
def _():
    with Cluster(3) as c:
        c.kill(*c.nodes)
        plan = json.loads((c.folder / "cluster.json").read_text())
        for node, mib in zip(list(c.nodes), [1024] * 3 if CONTROL else [256, 512, 1024]):
            plan["settings"]["memory_bytes"] = mib << 20
            (c.folder / "cluster.json").write_text(json.dumps(plan | {"nodes": list(c.nodes.values())}))
            c.start(node)
        assert c.healthy()
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        for seq in range(40):
            c.save("t", "p", seq, noise(seq))
        flushed(c)
        time.sleep(30)
        whole = answer(c, "SELECT count(*), sum(v) FROM t")[1]["rows"]
        c.kill(*c.nodes)
        segments = [max(files(c, node, "*.segment"), key=lambda it: it.stat().st_size) for node in ["n0", "n1"]]
        assert CONTROL == (segments[0].read_bytes() == segments[1].read_bytes())
        for segment, share in zip(segments, [0.03, 0.15]):
            overwrite(segment, int(segment.stat().st_size * share), 64 << 10)
        remove(c, "n2", "shards")
        c.start(*c.nodes)
        status, body = answer(c, "SELECT count(*), sum(v) FROM t", seconds=60)
        demand(status == 200 and body["rows"] == whole, f"after 60 s a query gets {status}, and {sum(it['batches'] for it in lost(c, 't', 5))} of 40 batches are listed as lost")
