"""P56, docs/loading.md: a pipe that would set a key back to an earlier pipe's row is saved, or needs --as.

CONTROL=1 has the first row's price change, and not the second's.
"""
from _feeds import CONTROL, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE prices (tariff TEXT PRIMARY KEY, cents INT)")
        usual = b"tariff,cents\nday,30\nnight,20\n"
        must(c, "load", "prices", input=usual)
        must(c, "load", "prices", input=b"tariff,cents\n%s,5\n" % (b"day" if CONTROL else b"night"))
        code, said = tool(c, "load", "prices", input=usual)
        found = c.rows("SELECT * FROM prices ORDER BY 1")
        demand("--as" in said if code else found == [["day", 30], ["night", 20]], f"the table has {found}: {said[-75:]}")
