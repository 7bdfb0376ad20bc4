"""sql.md: a sort spills, also if most of its rows have 2,000 bytes. CONTROL=1 gives them 200."""
# Nightly: it takes longer than a few seconds.
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, memory_bytes=1 << 28) as c:
        text = f"repeat('x', CASE WHEN n <= 70000 THEN 1 ELSE {200 if os.environ.get('CONTROL') else 2000} END)"
        first = f"SELECT n, {text} s FROM generate_series(1, 200000) n ORDER BY n, s LIMIT 66000"
        status, answer = c.call("POST", "/v1/query", {"sql": f"SELECT max(n), max(s) FROM ({first}) x", "timeout_ms": 200_000}, timeout=210)
        demand(status == 200 and answer["rows"] == [[66000, "x"]], f"the query got {status} {answer.get('rows', answer)}")
