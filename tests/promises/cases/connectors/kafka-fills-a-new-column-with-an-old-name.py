"""A running consumer's CSV fields go to the columns that the table had at its start, also once a new column has taken the
former name of one. CONTROL=1 gives the new column another name."""
# Nightly: it needs a Kafka broker.
from _connectors import CONTROL, count
from _kafka import Kafka
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, wh INT)")
        kafka = Kafka(c)
        kafka.send("1,10")
        consumer = kafka.consumer("--format", "csv")
        assert until(lambda: count(c, "t") == 1, 60)
        for n, change in (2, "RENAME wh TO raw_wh"), (3, f"ADD {'net_wh' if CONTROL else 'wh'} INT"):
            c.sql(f"ALTER TABLE t {change}")
            kafka.send(f"{n},{n}0")
            assert until(lambda n=n: count(c, "t") == n or consumer.poll() is not None, 60)
        rows = c.rows("SELECT * FROM t ORDER BY 1")
        demand(all(raw == meter * 10 for meter, raw, _ in rows), f"the records 1,10 2,20 3,30 are saved as {rows}")
