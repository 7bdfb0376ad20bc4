"""sql.md: there may be any number of groups, since they spill. These share their first 40,000 bytes, and with CONTROL=1 their first 100."""
# Nightly: it takes longer than a few seconds.
from _queries import CONTROL, MIB, save
from lab import Cluster, case, demand

VALUES, BATCH = 8000, 200


@case
def _():
    prefix = "x" * (100 if CONTROL else 40_000)
    with Cluster(6, memory_bytes=256 * MIB) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (name TEXT)")
        for seq in range(VALUES // BATCH):
            save(c, "t", f"p{seq % 4}", seq, name=[f"{prefix}{seq * BATCH + n}" for n in range(BATCH)])
        status, answer = c.call("POST", "/v1/query", {"sql": "SELECT count(DISTINCT name) FROM t", "timeout_ms": 100_000}, timeout=110)
        demand(status == 200 and answer["rows"] == [[VALUES]], f"the count got {status} {str(answer)[:200]}")
