"""P55: a record on which a view with a retention fails is saved or becomes a dead letter, and later records are saved."""
# Nightly: it needs a Kafka broker.
from _connectors import CONTROL
from _kafka import Kafka
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql(f"CREATE TABLE t (ts TIMESTAMP, wh INT, n INT {'CHECK (n <> 0)' if CONTROL else ''}) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date AS day, sum(wh / n) AS wh FROM t GROUP BY 1")
        kafka = Kafka(c)
        kafka.send(*(f'{{"ts": "2026-01-01 00:00:00", "wh": 6, "n": {n}}}' for n in (1, 0, 2)))
        for _ in range(2):
            code, error = kafka.drain("--dead-letter-table", "bad")
        rows = c.rows("SELECT n FROM t WHERE n > 0 ORDER BY n")
        demand(rows == [[1], [2]], f"of two good records {rows} are saved, and each start exits with {code}: {error.strip()}")
