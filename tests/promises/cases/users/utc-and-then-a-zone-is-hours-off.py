"""P21: `ts AT TIME ZONE 'UTC' AT TIME ZONE z` of a TIMESTAMP column gives PostgreSQL's value or an error, however it is
spelt. CONTROL=1 converts once."""
from _users import CONTROL
from lab import Cluster, case, demand

UTC = "ts" if CONTROL else "ts AT TIME ZONE 'UTC'"
QUERIES = [f"SELECT ({UTC} AT TIME ZONE 'Europe/Zurich')::date FROM t", f"SELECT timezone(zone, {UTC})::date FROM t",
           "SELECT (max(utc) AT TIME ZONE 'Europe/Zurich')::date FROM v", "WITH w (a) AS (SELECT utc FROM v) SELECT timezone('CET', a + interval '1 hour')::date FROM w"]


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, zone TEXT)")
        c.sql("INSERT INTO t VALUES ('2018-10-27 22:30', 'Europe/Zurich')")
        c.sql(f"CREATE VIEW v AS SELECT {UTC} AS utc FROM t")
        for query in QUERIES:
            status, answer = c.ask(query)
            is_refused = status == 400 and "AT TIME ZONE" in str(answer) and not CONTROL
            demand(is_refused or answer.get("rows") == [["2018-10-28"]], f"{query} gives {answer}")
