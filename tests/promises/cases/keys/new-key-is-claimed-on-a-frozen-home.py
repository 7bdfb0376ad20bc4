"""The fault model in docs/guarantees.md: with two replicas of a partition down, "new batches go to other partitions, but those
with keys that it owns get a 503".

Two replicas of a collector's home are frozen. It then sends a meter that nobody owns, which must be saved. So must new keys of a
table without times. CONTROL=1 freezes only one.
"""
# Nightly: a busy machine can miss one of its deadlines.
import os
import time

from lab import Cluster, case, demand, until


@case
def _():
    for key in ["meter, ts", "meter"]:
        with Cluster(9, replace_after_ms=600_000) as c:
            assert c.healthy()
            c.sql(f"CREATE TABLE billed (meter INT, ts TIMESTAMP, PRIMARY KEY ({key}))" + " WITH (time_column = 'ts')" * ("ts" in key))
            plain = {it["id"]: sorted(set(it["replicas"]) - {"n0", "n1", "n2"}) for it in c.state()["partitions"]}
            for meter in range(50):
                after = c.save("billed", f"collector-{meter}", 0, f"meter,ts\n{meter},2026-01-01 00:00:00\n")["snapshot"] - 1
                if len(victims := plain[c.insist("GET", f"/v1/tables/billed/batches?after={after}")["partition"]]) >= 2:
                    break
            assert len(victims) >= 2
            c.pause(*victims[:1 if os.environ.get("CONTROL") else 2])
            # A signal takes a moment to stop all threads.
            time.sleep(0.3)
            replies, batch = [], "meter,ts\n" + "".join(f"{new},2026-01-01 01:00:00\n" for new in range(100, 130))

            def is_saved():
                replies.append(c.call("PUT", f"/v1/tables/billed/batches/collector-{meter}/1", batch, content_type="text/csv"))
                return replies[-1][0] == 200

            demand(until(is_saved, 30), f"with the key ({key}), a batch of new meters gets {replies[-1]}")
