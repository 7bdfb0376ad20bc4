"""P55: an item's id that a transform reads for another column is not also the record's id.

CONTROL=1 reads it with --field.
"""
# Nightly: it needs a Kafka broker.
from _feeds import CONTROL, send_pairs
from _kafka import Kafka
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        c.sql("CREATE TABLE t (id INT, point INT, kw INT)")
        send_pairs(kafka, (None, {"id": 1, "points": [{"id": 5, "kw": 1}]}), (None, {"points": [{"id": 6, "kw": 2}]}))
        code, _ = kafka.drain("--unnest=points", "--field=kw=points.kw", "--field=point=points.id" if CONTROL else "--transform=point=points.id::int")
        rows = c.rows("SELECT * FROM t ORDER BY point LIMIT 9")
        demand(code != 0 or rows == [[1, 5, 1], [None, 6, 2]], f"a record without an id got its point's: {rows}")
