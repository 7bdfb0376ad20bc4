"""D1, D14: the given-up part of a keyed batch is held to a later `CHECK` when it is sent again, also if it is read
under its former names. CONTROL=1 adds one that it passes."""
# Nightly: it takes longer than a few seconds.
import shutil

from _commands import CONTROL
from _resend import give_up
from lab import Cluster, case, demand, until

# It has a part in both partitions.
BATCH = "meter,day,kwh\n" + "".join(f"{meter},2026-01-02,10\n" for meter in range(8))
COLUMNS = {"plain": "kwh", "renamed": "used"}


@case
def _():
    with Cluster(6) as c:
        for table in COLUMNS:
            c.sql(f"CREATE TABLE {table} (meter INT, day TIMESTAMP, kwh INT, PRIMARY KEY (meter, day)) WITH (time_column = 'day')")
            for meter in range(8):
                c.save(table, f"collector-{meter}", 1, f"meter,day,kwh\n{meter},2026-01-01,1\n")
            c.save(table, "all", 1, BATCH)
        c.sql("ALTER TABLE renamed RENAME kwh TO used")
        assert c.healthy()
        c.cli("down")
        for node in c.nodes:
            for shard in c.data(node).glob("shards/*-1-*"):
                shutil.rmtree(shard)
        c.cli("up")
        for table, column in COLUMNS.items():
            assert until(lambda table=table: give_up(c, table), 60), "nothing was given up"
            left = [meter for meter, in c.rows(f"SELECT meter FROM {table} WHERE {column} = 10")]
            assert 0 < len(left) < 8
            condition = f"{column} < {20 if CONTROL else 5} OR meter IN ({str(left)[1:-1]})"
            c.sql(f"ALTER TABLE {table} ADD CHECK ({condition})")
            status, reply = c.call("PUT", f"/v1/tables/{table}/batches/all/1", BATCH, content_type="text/csv")
            demand(status == (200 if CONTROL else 409), f"the batch gets {status} {reply}")
            demand(not c.rows(f"SELECT * FROM {table} WHERE NOT ({condition})"), f"rows of {table} break its CHECK")
