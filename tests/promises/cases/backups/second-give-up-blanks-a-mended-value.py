"""P49, P13: a give-up changes no row but through the batches that it takes.

A first give-up revives a row whose value reads as NULL, and `USING coalesce(…)` mends it. A second one takes an unrelated batch.
CONTROL=1 mends the value by `UPDATE`.
"""
# Nightly: it takes longer than a few seconds.
import random

from cases.replicas._replicas import CONTROL, answer, files, flushed, give_up
from lab import Cluster, case, demand


def save(c, seq, row):
    """Saves a row among others, and gives the segment that has just this batch."""
    chance, older = random.Random(seq), files(c, "n0", "*.segment")
    others = range((seq + 1) * 100_000, (seq + 1) * 100_000 + 40_000 // 2**seq)
    c.save("t", "p", seq, f"meter,wh,noise\n{row},0\n" + "".join(f"{it},1,{chance.getrandbits(60)}\n" for it in others))
    flushed(c)
    [segment] = set(files(c, "n0", "*.segment")) - set(older)
    return segment


def lose(c, segment):
    c.kill("n0")
    segment.unlink()
    c.start("n0")
    assert give_up(c, "t") == 1
    assert c.healthy()


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh TEXT, noise BIGINT)")
        _, correction, unrelated = save(c, 0, "0,n/a"), save(c, 1, "0,1"), save(c, 2, "1,1")
        c.sql("ALTER TABLE t ALTER wh TYPE INT USING wh::int")
        lose(c, correction)
        c.sql("UPDATE t SET wh = 100 WHERE wh IS NULL" if CONTROL else "ALTER TABLE t ALTER wh TYPE INT USING coalesce(wh, 100)")
        sql = "SELECT wh FROM t WHERE meter = 0"
        assert c.rows(sql) == [[100]]
        lose(c, unrelated)
        status, body = answer(c, sql)
        demand(status == 200 and body["rows"] == [[100]], f"a row that had 100, and was in neither lost batch, has {body.get('rows', body)}")
