"""What the cases of resent parts share."""
import shutil

from _commands import CONTROL, tool
from lab import until


def give_up(c, table="t"):
    _, said = tool(c, "cluster give-up", "--table", table)
    return "--confirm" in said and tool(c, "cluster give-up", "--table", table, "--confirm", said.split()[-1])[0] == 0


def resend_after_a_widening(c):
    """The reply to a batch of eight rows of 10 kWh, of which one part has been given up."""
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
    return c.call("PUT", "/v1/tables/t/batches/all/1", batch, content_type="text/csv")
