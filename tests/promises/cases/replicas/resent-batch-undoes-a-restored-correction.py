"""P1, P35, P54, D69: after a restore too, a confirmed correction stays when an older, given-up batch is sent again.

CONTROL=1 sends it to the cluster that was backed up.
"""
import subprocess

from lab import BINARY, Cluster, case, demand
from _replicas import CONTROL, answer, flushed, lose_segments, noise, put


@case
def _():
    with Cluster(1) as first, Cluster(1) as restored:
        first.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT)")
        old = noise(0, 20_000)
        first.save("t", "collector", 1, old)
        flushed(first)
        first.sql("UPDATE t SET v = 1 WHERE id = 7")
        lose_segments(first, "t")
        for c, words in [(first, ["backup", "--to"]), (restored, ["restore", "--from"])]:
            subprocess.run([BINARY, *words, first.folder / "backup", "--url", f"http://{c.nodes['n0']['http']}"], check=True, capture_output=True)
        c = first if CONTROL else restored
        corrected = lambda: answer(c, "SELECT v FROM t WHERE id = 7")[1]["rows"]
        assert corrected() == [[1]]
        reply = put(c, "t", "collector/1", old)
        demand(corrected() == [[1]], f"the old batch got {reply}, and the corrected row is now {corrected()}")
