"""P3, P40, P49: a keyed batch lies in two partitions, and a column gets another type. One partition then loses its rows from
before that. No answer lacks a row or names a loss, and a replay is a duplicate that changes nothing. CONTROL=1 loses nothing.
The rewriting is that of bb7305f1.
"""
from _releases import CONTROL, EARLIER, upgrade, use
from cases.replicas._replicas import answer, flushed, listing, put
from lab import Cluster, case, demand

METERS = 200_000


def body(meters):
    """Values that do not compress, so that either part is large enough to be flushed at once."""
    return "meter,kwh\n" + "".join(f"{meter},{pow(meter, 5, 1_000_003)}\n" for meter in meters)


@case
def _():
    use(EARLIER)
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT NOT NULL)")
        c.save("t", "p", 0, body(range(METERS)))
        [line] = listing(c, "t")
        assert len(line["parts"]) == 2, line
        shard = f"shards/*-{line['parts'][0]['partition']}-*/*.segment"
        holders = next(it["replicas"] for it in c.state()["partitions"] if it["id"] == line["parts"][0]["partition"])
        flushed(c, *holders)
        old = [segment for node in holders for segment in c.data(node).glob(shard)]
        c.sql("ALTER TABLE t ALTER kwh TYPE BIGINT USING kwh * 2")
        before = c.rows(sums := "SELECT count(*), count(kwh), sum(kwh) FROM t")
        upgrade(c)
        c.kill(*c.nodes)
        for segment in [] if CONTROL else old:
            segment.unlink()
        c.start(*c.nodes)
        said = answer(c, sums, seconds=90)[1]
        demand(said.get("rows") == before and not said.get("given_up"), f"the table had {before}, and an answer says {said}")
        status, reply = put(c, "t", "p/0", body(range(METERS)))
        demand(status == 200 and reply["duplicate"] and c.rows(sums) == before, f"a replay gets {reply}, and leaves {c.rows(sums)}")
