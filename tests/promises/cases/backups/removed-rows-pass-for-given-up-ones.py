"""P4, P31, P54: after a restore, the replay of a keyed batch whose rows were deleted or retracted is a duplicate.

Another batch of the table has been given up, and a column was added with a default. CONTROL=1 adds it without one.
"""
import pathlib
import sys

from _backups import CONTROL, must
from lab import Cluster, case, demand

sys.path.append(str(pathlib.Path(__file__).parent.parent / "replicas"))
from _replicas import give_up, put, remove

BATCHES = {"trimmed/1": "meter,kwh\n1,10\n2,10\n", "retracted/1": "meter,kwh\n3,10\n"}


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT)")
        c.save("t", "lost", 1, "meter,kwh\n9,10\n")
        c.kill("n0")
        remove(c, "n0", "shards")
        c.start("n0")
        assert give_up(c, "t")
        assert all(put(c, "t", *batch)[0] == 200 for batch in BATCHES.items())
        c.sql("DELETE FROM t WHERE meter = 2")
        c.insist("DELETE", "/v1/tables/t/batches/retracted/1")
        c.sql("ALTER TABLE t ADD tariff INT" + ("" if CONTROL else " DEFAULT 1"))
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        assert all(put(c, "t", *batch)[1].get("duplicate") for batch in BATCHES.items())
        replies = [put(spare, "t", *batch) for batch in BATCHES.items()]
        demand(all(body.get("duplicate") for _, body in replies), f"the replays get {[status for status, _ in replies]}: {replies[0][1]}")
