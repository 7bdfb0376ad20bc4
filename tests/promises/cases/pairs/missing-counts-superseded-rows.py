"""P27: `rows` in a partial answer's `missing` is what the answer lacks, also in a keyed table. A mere bound is called `rows_at_most`."""
# Nightly: a busy machine can miss one of its deadlines.
from lab import Cluster, case, demand


@case
def _():
    with Cluster(9) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        for seq in (1, 2):
            for meter in range(12):
                c.save("t", f"p{meter}", seq, f"meter,ts\n{meter},2026-01-01\n")
        voters = {node["id"] for node in c.state()["nodes"] if node["voter"]}
        c.kill(*next(it["replicas"] for it in c.state()["partitions"] if it["rows"] and "n0" not in it["replicas"] and 2 * len(voters & set(it["replicas"])) < len(voters)))
        answer = c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t", "on_unreachable": "partial"})
        lacking, (entry,) = 12 - answer["rows"][0][0], answer["missing"]
        demand(entry.get("rows", lacking) == lacking, f"the answer lacks {lacking} rows, and says {entry}")
