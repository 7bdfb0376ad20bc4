"""`load --create` reads a padded number into a BIGINT that the user has declared, as it does without that option.

CONTROL=1 leaves out the option.
"""
from _connectors import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter BIGINT, wh BIGINT)")
        _, said = tool(c, "load", "t", write(c, "dials.csv", "meter,wh", "1,004711"), *([] if CONTROL else ["--create"]))
        demand(c.rows("SELECT wh FROM t") == [[4711]], said)
