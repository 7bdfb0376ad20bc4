"""A sort that spills leaves the few bytes that an aggregate over its rows needs.

CONTROL=1 asks for so few rows that they are kept in a heap.
"""
import os

from lab import Cluster, case, demand

ROWS = 65_000 if os.environ.get("CONTROL") else 70_000


@case
def _():
    with Cluster(1, memory_bytes=1 << 28) as c:
        first = f"SELECT n, repeat(n::text, 12) s FROM generate_series(1, 1000000) n ORDER BY n, s LIMIT {ROWS}"
        status, answer = c.ask(f"SELECT max(n), max(s) FROM ({first}) x")
        demand(status == 200 and answer["rows"][0][0] == ROWS, f"the query got {status} {answer.get('rows', answer)}")
