"""P55, D50, D51: without --ignore-extra-fields, a record with a field that fills no column is bad, also if that field is nested.
CONTROL=1 has the same fields at the top."""
# Nightly: it needs a Kafka broker.
import json

from _connectors import CONTROL, count
from _kafka import Kafka
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        c.sql("CREATE TABLE t (meter INT, kwh INT)")
        readings = [{"kwh": 5}, {"kWh": 7}]
        kafka.send(*(json.dumps({"meter": n} | (it if CONTROL else {"reading": it})) for n, it in enumerate(readings)))
        code, error = kafka.drain("--field", "kwh=kwh" if CONTROL else "kwh=reading.kwh", "--dead-letter-table", "letters")
        assert code == 0, error
        rows, letters = c.rows("SELECT meter, kwh FROM t ORDER BY 1"), count(c, "letters")
        demand((rows, letters) in (([[0, 5]], 1), ([[0, 5], [1, 7]], 0)), f"the reading 7 is nowhere: the rows are {rows}, with {letters} dead letters")
