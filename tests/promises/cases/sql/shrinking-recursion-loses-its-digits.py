"""P21: a decimal that a recursion halves 70 times is 2 to the power of -70."""
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        status, answer = c.ask("WITH RECURSIVE t(i, x) AS (SELECT 0, 1::numeric UNION ALL SELECT i + 1, x / 2 FROM t WHERE i < 70) SELECT x FROM t WHERE i = 70")
        demand(status == 200 and abs(float(answer["rows"][0][0]) * 2**70 - 1) < 1e-12, f"the query got {status} {answer.get('rows', answer)}")
