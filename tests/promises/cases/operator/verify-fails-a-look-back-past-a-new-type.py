"""P57: `verify --as-of` accepts a right answer, also if a column that it does not read has got another type since.
CONTROL=1 leaves the type."""
from _commands import CONTROL, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, kwh INT)")
        billed = c.sql("INSERT INTO t VALUES (1, 7)")["snapshot"]
        if not CONTROL:
            c.sql("ALTER TABLE t ALTER meter TYPE BIGINT")
        assert c.rows("SELECT sum(kwh) FROM t", as_of=billed) == [[7]]
        code, said = tool(c, "verify", "--as-of", billed, "SELECT sum(kwh) FROM t")
        demand(code == 0, f"the answer is right, and verify exits with {code}: {said}")
