"""P55: a record is saved with its own values, or is bad. A `--field` whose path leads through an Avro array gives no row of NULLs.

CONTROL=1 makes the field a record, in place of an array of one.
"""
# Nightly: it needs a Kafka broker.
from _connectors import CONTROL, registry
from _kafka import Kafka
from lab import Cluster, case, demand

POINT = {"type": "record", "name": "Point", "fields": [{"name": "wh", "type": "int"}]}


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter BIGINT, wh INT)")
        points, body = (POINT, b"\x54") if CONTROL else ({"type": "array", "items": POINT}, b"\x02\x54\x00")
        url = registry({1: {"type": "record", "name": "Day", "fields": [{"name": "meter", "type": "long"}, {"name": "points", "type": points}]}})
        kafka = Kafka(c)
        kafka.send(b"\0\0\0\0\1\x0e" + body)
        code, _ = kafka.drain("--format", "avro", "--schema-registry", url, "--field", "wh=points.wh")
        rows = c.rows("SELECT meter, wh FROM t")
        demand(rows == ([] if code else [[7, 42]]), f"meter 7's 42 Wh were saved as {rows}, and the consumer exited with {code}")
