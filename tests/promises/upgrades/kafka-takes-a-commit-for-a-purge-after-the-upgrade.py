"""P55, P6: a compacted topic with transactions, with which the earlier release was up to date a moment ago, is read on.

EARLIER names the binary of f9352a16. CONTROL=1 has the present one read from the start.
"""
# Nightly: it needs a Kafka broker.
import json
import pathlib
import subprocess
import sys

import lab
from _releases import EARLIER
from lab import Cluster, case, demand

sys.path.append(str(pathlib.Path(__file__).parent.parent / "cases" / "feeds"))
from _feeds import CONTROL, count  # noqa: E402
from _kafka import CLIENT, INTO_T, Kafka, NewTopic, Producer  # noqa: E402


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        kafka.admin.delete_topics(["t"])["t"].result()
        kafka.kill()
        kafka.settings.write_text(kafka.settings.read_text() + "\ntransaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1")
        kafka.start()
        kafka.admin.create_topics([NewTopic("t", 1, config={"cleanup.policy": "compact"})])["t"].result()
        c.sql("CREATE TABLE t (id INT PRIMARY KEY, deleted BOOLEAN)")
        producer = Producer(CLIENT | {"transactional.id": "p"})
        producer.init_transactions(60)

        def commit(key):
            producer.begin_transaction()
            producer.produce("t", json.dumps({"id": key}), json.dumps({"id": key}))
            producer.commit_transaction(60)
        flags = "--envelope=upsert", "--deleted-column=deleted"
        commit(1)
        first = lab.BINARY if CONTROL else EARLIER
        subprocess.run([first, "kafka", "--url", c.nodes["n0"]["http"], *INTO_T, "--stop-at-end", *flags], check=True, capture_output=True)
        commit(2)
        commit(3)
        _, said = kafka.drain(*flags)
        demand(count(c, "t") == 3, f"nothing was compacted, but: {said[:250]}")
