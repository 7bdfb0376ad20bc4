"""P55: an Avro decimal whose annotations stand on its field is saved with its value, or is a dead letter.

CONTROL=1 puts them on the type, where they belong.
"""
# Nightly: it needs a Kafka broker.
from _connectors import CONTROL, registry
from _kafka import Kafka
from lab import Cluster, case, demand

DECIMAL = {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (kwh DECIMAL(12,2))")
        field = {"name": "kwh"} | ({"type": DECIMAL} if CONTROL else DECIMAL)
        url = registry({1: {"type": "record", "name": "R", "fields": [field]}})
        kafka = Kafka(c)
        kafka.send(b"\0\0\0\0\1\4" + (12345).to_bytes(2, "big"))
        assert kafka.drain("--format=avro", "--schema-registry", url, "--dead-letter-table=bad")[0] == 0
        rows = c.rows("SELECT kwh FROM t")
        demand(rows == [["123.45"]] or not rows and c.rows("SELECT 1 FROM bad"), f"123.45 is saved as {rows}")
