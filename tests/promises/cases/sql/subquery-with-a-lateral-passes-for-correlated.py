"""P21: a scalar subquery may hold a LATERAL."""
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t AS SELECT n AS id, (n * 1.5)::DECIMAL(12,3) AS kwh FROM generate_series(0, 2) n")
        status, answer = c.ask("SELECT (SELECT count(*) FROM t a, LATERAL (SELECT max(kwh) k FROM t b WHERE b.id = a.id) l WHERE k > 0), id FROM t WHERE id = 1")
        demand(status == 200 and answer["rows"] == [[2, 1]], f"the query got {status} {answer.get('rows', answer)}")
