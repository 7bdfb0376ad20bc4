"""P1, P42, P46: a node that is started on an older copy of a folder, to found a trial cluster elsewhere, leaves the first alone.

Its seeds name only the new addresses. The node that was copied is then restarted, and meanwhile the table is dropped through the copy.
The copy may refuse to run or to answer. CONTROL=1 restarts no node.
"""
# Nightly: it takes longer than a few seconds.
import shutil

from _saving import CONTROL, answer, start_by_hand
from lab import Cluster, case, demand, until

SEEDS = [f"127.0.0.2:{7000 + 3 * at}" for at in range(3)]


@case
def _():
    with Cluster(3, "--base-port", "7000") as c:
        c.sql("CREATE TABLE t (v INT)")
        c.save("t", "p", 1, "v\n1\n")
        c.kill("n1")
        copy = shutil.copytree(c.data("n1"), c.folder / "copy/data")
        c.start("n1")
        c.save("t", "p", 2, "v\n2\n")
        assert c.healthy()

        def is_serving():
            if "copy" not in c.nodes or not c.alive("copy"):  # As systemd does.
                start_by_hand(c, "copy", like="n1", data_dir=str(copy), seeds=SEEDS, peer=SEEDS[1], advertise=SEEDS[1],
                              http="127.0.0.2:7004", pg="127.0.0.2:7005")
            return c.ask("SELECT count(*) FROM t", "copy", timeout_ms=1000)[0] == 200

        until(is_serving, 3)
        if not CONTROL:
            c.kill("n1")
            until(is_serving, 15)
        c.ask("DROP TABLE t PURGE", "copy", timeout_ms=3000)
        if not CONTROL:
            start_by_hand(c, "n1")
        count = answer(c, "SELECT count(*) FROM t", 10)
        demand(count == [[2]], f"the table was dropped through the copy, and the first cluster counts its 2 rows as {count}")
