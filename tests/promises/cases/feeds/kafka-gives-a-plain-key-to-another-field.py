"""P55, P61: with --field id=@key, a tombstone's plain key fills only that column, and its row is deleted.

The version is a field's, or else the record's time. CONTROL=1 has the record's time alone.
"""
# Nightly: it needs a Kafka broker.
from _feeds import CONTROL, count, send_pairs
from _kafka import Kafka
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        c.sql("CREATE TABLE t (id INT PRIMARY KEY, kw INT, deleted BOOLEAN, v BIGINT) WITH (version_column = 'v')")
        send_pairs(kafka, ("7", {"kw": 1, "changed_ms": 1_700_000_000_000}), ("7", None))
        time = 'extract(epoch FROM "@timestamp"::timestamptz) * 1000'
        version = time if CONTROL else f"coalesce(changed_ms::bigint, {time})"
        code, _ = kafka.drain("--envelope=upsert", "--deleted-column=deleted", "--ignore-extra-fields", "--field=id=@key", f"--transform=v={version}")
        demand(code != 0 or count(c, "t WHERE NOT deleted") == 0, "the consumer ended with 0, and the deleted key 7 still counts")
