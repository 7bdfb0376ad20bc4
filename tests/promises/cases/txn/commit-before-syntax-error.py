"""As in PostgreSQL, a message with a syntax error runs nothing, so that it can be corrected and sent again."""
from _pg import Wire, error_of
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        error = error_of(Wire(c).query(b"BEGIN; INSERT INTO t VALUES (1); COMMIT; selec 1"))
        assert (error["C"], error["P"]) == ("42601", "42"), error
        demand(c.rows("SELECT n FROM t") == [], "the message is refused for its syntax, and its row is saved")
