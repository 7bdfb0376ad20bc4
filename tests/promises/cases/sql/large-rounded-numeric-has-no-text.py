"""A rounded numeric has a text, however large it is, as postgresql-differences.md says.

CONTROL=1 rounds to two places.
"""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t AS SELECT n * 1000000000000 AS wh FROM generate_series(0, 2) n")
        status, answer = c.ask(f"SELECT round(variance(wh), {2 if os.environ.get('CONTROL') else 16})::text FROM t")
        demand(status == 200 and float(answer["rows"][0][0]) == 1e24, f"the query got {status} {answer.get('rows', answer)}")
