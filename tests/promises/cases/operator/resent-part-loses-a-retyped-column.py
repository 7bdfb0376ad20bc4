"""P1, P40, D89: the given-up part of a keyed batch has its values when it is sent again, though a column has been
widened since the batch was first saved. CONTROL=1 widens none."""
import shutil

from _commands import CONTROL, tool
from lab import Cluster, case, demand, until


def give_up(c):
    _, said = tool(c, "cluster give-up", "--table", "t")
    return "--confirm" in said and tool(c, "cluster give-up", "--table", "t", "--confirm", said.split()[-1])[0] == 0


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, kwh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        for meter in range(8):
            c.save("t", f"collector-{meter}", 1, f"meter,ts,kwh\n{meter},2026-01-01,1\n")
        # This one has a part in both partitions.
        batch = "meter,ts,kwh\n" + "".join(f"{meter},2026-01-02,10\n" for meter in range(8))
        c.save("t", "all", 1, batch)
        if not CONTROL:
            c.sql("ALTER TABLE t ALTER kwh TYPE BIGINT")
        assert c.healthy()
        c.cli("down")
        for node in c.nodes:
            for shard in c.data(node).glob("shards/*-1-*"):
                shutil.rmtree(shard)
        c.cli("up")
        assert until(lambda: give_up(c), 60), "nothing was given up"
        status, reply = c.call("PUT", "/v1/tables/t/batches/all/1", batch, content_type="text/csv")
        assert status in (200, 409), reply
        values = [kwh for kwh, in c.rows("SELECT kwh FROM t WHERE ts = '2026-01-02' ORDER BY meter")]
        demand(status == 409 or values == [10] * 8, f"eight rows of 10 kWh are confirmed with {reply}, and read {values}")
