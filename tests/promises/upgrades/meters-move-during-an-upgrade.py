"""Meters change their collectors while the nodes go to this release one by one, and after `finalize`. Batches come to every
node, and correct earlier readings. Each reading must count once, with its last value.
EARLIER names the binary of f9352a16. CONTROL=1 lets no meter move."""
import datetime
import itertools
import random

from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand

START = datetime.datetime(2026, 1, 1)


@case
def _():
    use(EARLIER)
    with Cluster(9) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        truth, draw, seqs, hours = {}, random.Random(1), itertools.count(), itertools.count()

        def move_and_check(shift, node):
            # The last release hands a meter over after three batches at one node.
            for hour in itertools.islice(hours, 5):
                for collector in range(3):
                    rows = {((100 * collector + nth + shift * (not CONTROL)) % 300, hour): 1 for nth in range(100)}
                    rows |= {key: draw.randrange(1000) for key in draw.sample(sorted(truth), min(20, len(truth)))}
                    csv = "".join(f"{meter},{START + datetime.timedelta(hours=at)},{wh}\n" for (meter, at), wh in rows.items())
                    c.save("t", f"c{collector}", next(seqs), "meter,ts,wh\n" + csv, node=node if collector else draw.choice(list(c.nodes)))
                    truth.update(rows)
            found = [int(it) for it in c.rows("SELECT count(*), sum(wh) FROM t")[0]]
            demand(found == [len(truth), sum(truth.values())], f"at {node}, {found} count in place of {len(truth)} readings")

        move_and_check(0, "n4")
        use(THIS)
        # Old workers meet new gateways, and new workers old ones.
        for step, node in enumerate(["n3", "n0", "n4", "n5", "n1", "n6", "n2", "n7", "n8"], 1):
            c.kill(node)
            c.start(node)
            assert c.healthy()
            move_and_check(5 * step, ["n3", "n8"][step % 2])
        c.insist("POST", "/v1/cluster/finalize", {})
        for step, node in enumerate(c.nodes, 10):
            move_and_check(5 * step, node)
