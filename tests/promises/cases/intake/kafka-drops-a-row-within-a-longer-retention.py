"""P9, P55: a keyed table's retention has grown. Each late record is a row or a dead letter, and none is skipped as expired.
CONTROL=1 has no version, so all are rows."""
# Nightly: it needs a Kafka broker.
import json

from _intake import CONTROL, ago, count
from _kafka import Kafka
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        version = "" if CONTROL else ", version_column = 'v'"
        c.sql(f"CREATE TABLE t (meter INT, ts TIMESTAMP, v INT NOT NULL, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts'{version})")
        c.save("t", "p", 1, f"meter,ts,v\n0,{ago(days=40)},1\n")
        c.sql("ALTER TABLE t SET (retention = '35 days')")
        assert until(lambda: count(c, "t") == 0, 90)
        c.sql("ALTER TABLE t SET (retention = 'forever')")
        kafka = Kafka(c)
        kafka.send(*(json.dumps({"meter": meter, "ts": ago(days=days), "v": 1}) for meter, days in enumerate([50, 50, 1, 50, 1], 1)))
        code, said = kafka.drain("--dead-letter-table", "dead")
        fates = count(c, "t"), count(c, "dead")
        demand(fates == ((5, 0) if CONTROL else (2, 3)), f"of 5 records, {fates} are rows and dead letters; exit code {code} {said}")
