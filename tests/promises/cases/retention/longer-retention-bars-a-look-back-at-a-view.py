"""P20: a longer retention removes nothing, so `as_of` of a lasting view goes on working. CONTROL=1 keeps the short retention."""
from _retention import CONTROL, ago, shorten
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date, count(*) AS rows FROM t GROUP BY 1")
        billed = c.save("t", "p", 1, f"ts\n{ago(days=40)}\n")["snapshot"]
        shorten(c, "t", "30 days", 0)
        assert c.rows("SELECT rows FROM v", as_of=billed) == [[1]]
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = '10 years')")
        status, answer = c.ask("SELECT rows FROM v", as_of=billed)
        demand(status == 200 and answer["rows"] == [[1]], f"the look back got {status} {answer}")
