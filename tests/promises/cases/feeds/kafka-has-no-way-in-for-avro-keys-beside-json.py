"""P55, P6: Debezium's JSON events that release 0.6 took rightly have a way in, if their keys are Avro.

The source has PostgreSQL's default replica identity, and sends no tombstones. CONTROL=1 has keys in JSON.
"""
# Nightly: it needs a Kafka broker.
import json

from _feeds import CONTROL, event, framed, long, registry, send_pairs
from _kafka import Kafka
from lab import Cluster, case, demand


@case
def _():
    key_schema = {"type": "record", "name": "Key", "fields": [{"name": "id", "type": "int"}]}
    url = registry({"/schemas/ids/1": {"schema": json.dumps(key_schema)}})
    with Cluster(1) as c:
        kafka = Kafka(c)
        c.sql("CREATE TABLE t (id INT PRIMARY KEY, kw INT, deleted BOOLEAN)")
        key = {"id": 7} if CONTROL else framed(1, long(7))
        events = event("c", None, {"id": 7, "kw": 1}), event("u", None, {"id": 7, "kw": 2}), event("d", {"id": 7})
        send_pairs(kafka, *((key, it) for it in events))
        ways = [], [f"--schema-registry={url}"], ["--whole-before"]
        said = [kafka.drain("--envelope=debezium", "--deleted-column=deleted", *way)[1][:90] for way in ways]
        demand(c.rows("SELECT * FROM t LIMIT 9") == [[7, None, True]], f"no flag gets the events in: {said}")
