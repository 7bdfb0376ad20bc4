"""P21: the text of a rounded mean has the places that were asked for."""
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t AS SELECT n AS id, (n * 1.5)::DECIMAL(12,3) AS kwh FROM generate_series(0, 2) n")
        status, answer = c.ask("SELECT round(avg(kwh), 2) || ' kWh' FROM t")
        demand(status == 200 and answer["rows"] == [["1.50 kWh"]], f"the query got {status} {answer.get('rows', answer)}")
