"""P55, P6: a versioned table that release 0.6 fed rightly from one partition, by --field v=@offset, has a way on.

The topic has LogAppendTime. CONTROL=1 has CreateTime.
"""
# Nightly: it needs a Kafka broker.
from _feeds import CONTROL, count, send_pairs
from _kafka import Kafka, NewTopic
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        kafka.admin.delete_topics(["t"])["t"].result()
        settings = {"message.timestamp.type": "CreateTime" if CONTROL else "LogAppendTime"}
        kafka.admin.create_topics([NewTopic("t", 1, config=settings)])["t"].result()
        c.sql("CREATE TABLE t (id INT PRIMARY KEY, kw INT, deleted BOOLEAN, v BIGINT) WITH (version_column = 'v')")
        send_pairs(kafka, ("7", {"id": 7, "kw": 1}), ("8", {"id": 8, "kw": 1}), ("7", None))
        ways = ["--field=v=@offset", '--transform=v=extract(epoch FROM "@timestamp"::timestamptz) * 1000', "--field=v=changed"]
        said = [kafka.drain("--envelope=upsert", "--deleted-column=deleted", way)[1][:90] for way in ways]
        demand(count(c, "t") == 2 and count(c, "t WHERE deleted") == 1, f"each refusal advises what the next refuses: {said}")
