"""P55: Debezium's flattened deletion, which has zeros beside its key, does not replace a reading with them.

CONTROL=1 sends no deletion.
"""
# Nightly: it needs a Kafka broker.
from _connectors import CONTROL, count
from _kafka import Kafka
from lab import Cluster, case, demand

EVENTS = ['{"meter": 1, "wh": 42, "__deleted": "false"}', '{"meter": 1, "wh": 0, "__deleted": "true"}']


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        kafka = Kafka(c)
        kafka.send(*EVENTS[:1 if CONTROL else 2])
        assert kafka.drain("--ignore-extra-fields", "--dead-letter-table=bad")[0] == 0
        rows = c.rows("SELECT meter, wh FROM t")
        demand(rows == [[1, 42]] and (CONTROL or count(c, "bad") == 1), f"a deletion has made the rows {rows}")
