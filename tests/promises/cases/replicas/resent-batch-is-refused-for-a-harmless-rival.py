"""D89, P6, P61: a given-up batch can be sent again where versions, and not the order of arrival, decide between its rows and later ones.

CONTROL=1 gives the later batch other keys.
"""
from lab import Cluster, case, demand
from _replicas import CONTROL, answer, flushed, lose_segments, noise, put


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT, version BIGINT DEFAULT 2) WITH (version_column = 'version')")
        old = noise(0, 20_000)
        c.save("t", "collector", 1, old)
        flushed(c)
        key = -7 if CONTROL else 7
        c.save("t", "editor", 1, f"id,v,version\n{key},1,3\n")
        lose_segments(c, "t")
        reply = put(c, "t", "collector/1", old)
        rows = answer(c, f"SELECT count(*) FILTER (WHERE id >= 0), min(v) FILTER (WHERE id = {key}) FROM t")[1]["rows"]
        demand(rows == [[20_000, 1]], f"{rows[0][0]} of 20,000 keys count after the old batch got {reply}")
