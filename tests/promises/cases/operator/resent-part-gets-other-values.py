"""P8, P40, D39: the given-up part of a keyed batch comes back with the values that its rows had, or is refused.
CONTROL=1 only widens a column."""
# Nightly: it takes longer than a few seconds.
import shutil

from _commands import CONTROL
from _resend import give_up
from lab import Cluster, case, demand, until

WIDEN = "ALTER kwh TYPE BIGINT"
CHANGES = {"priced": ["ALTER price SET DEFAULT 40", WIDEN], "added": ["ADD fee INT", "ALTER fee SET DEFAULT 4"], "scaled": [f"{WIDEN} USING kwh * 1000"]}
# It has a part in both partitions.
BATCH = "meter,day,kwh\n" + "".join(f"{meter},2026-01-02,10\n" for meter in range(8))


@case
def _():
    def values():
        return {table: {tuple(row[2:]) for row in c.rows(f"SELECT * FROM {table} WHERE day = '2026-01-02'")} for table in CHANGES}

    with Cluster(6) as c:
        for table, changes in CHANGES.items():
            c.sql(f"CREATE TABLE {table} (meter INT, day TIMESTAMP, kwh INT, price INT DEFAULT 30, PRIMARY KEY (meter, day)) WITH (time_column = 'day')")
            for meter in range(8):
                c.save(table, f"collector-{meter}", 1, f"meter,day,kwh\n{meter},2026-01-01,1\n")
            c.save(table, "all", 1, BATCH)
            for change in [WIDEN] if CONTROL else changes:
                c.sql(f"ALTER TABLE {table} {change}")
        before = values()
        assert c.healthy()
        c.cli("down")
        for node in c.nodes:
            for shard in c.data(node).glob("shards/*-1-*"):
                shutil.rmtree(shard)
        c.cli("up")
        for table in CHANGES:
            assert until(lambda table=table: give_up(c, table), 60), "nothing was given up"
            assert c.call("PUT", f"/v1/tables/{table}/batches/all/1", BATCH, content_type="text/csv")[0] in (200, 409)
        demand(values() == before, f"the batch's rows had {before}, and now have {values()}")
