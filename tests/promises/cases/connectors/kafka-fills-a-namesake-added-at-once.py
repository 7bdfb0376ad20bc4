"""A running consumer's CSV fields go to the columns that the table had at its start, also if no record comes between
a column's rename and the adding of its namesake. CONTROL=1 gives the new column another name."""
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
        c.pg().execute(f"ALTER TABLE t RENAME wh TO raw_wh; ALTER TABLE t ADD {'net_wh' if CONTROL else 'wh'} INT")
        kafka.send("2,20")
        assert until(lambda: count(c, "t") == 2 or consumer.poll() is not None, 60)
        rows = c.rows("SELECT * FROM t ORDER BY 1")
        demand(all(raw == meter * 10 for meter, raw, _ in rows), f"the records 1,10 and 2,20 are saved as {rows}")
