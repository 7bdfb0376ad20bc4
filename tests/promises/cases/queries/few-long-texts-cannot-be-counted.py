"""sql.md: a distinct count has no limit, also if its values are few and long. CONTROL=1 makes them short."""
# Nightly: it takes longer than a few seconds.
from _queries import CONTROL, MIB, save
from lab import Cluster, case, demand

VALUES, BATCH = 120_000, 4000


@case
def _():
    with Cluster(3, memory_bytes=256 * MIB) as c:
        c.sql("CREATE TABLE t (name TEXT)")
        for seq in range(VALUES // BATCH):
            save(c, "t", "p", seq, name=[str(seq * BATCH + n).ljust(9 if CONTROL else 900) for n in range(BATCH)])
        status, answer = c.call("POST", "/v1/query", {"sql": "SELECT count(DISTINCT name) FROM t", "timeout_ms": 100_000}, timeout=110)
        demand(status == 200 and answer["rows"] == [[VALUES]], f"the count got {status} {str(answer)[:200]}")
