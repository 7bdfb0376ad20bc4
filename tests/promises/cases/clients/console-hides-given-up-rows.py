"""P49, B5: every answer over given-up batches names them, also in the console."""
# Nightly: it needs a browser.
import re
import shutil

from _console import CONTROL, Console
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n2\n3\n")
        if not CONTROL:
            c.kill(*c.nodes)
            for node in c.nodes:
                shutil.rmtree(c.data(node) / "shards")
            c.cli("up", *c.flags)
            assert until(lambda: (r := c.call("GET", "/v1/tables/t/lost"))[0] == 200 and r[1]["lost"], 60)
            c.insist("POST", "/v1/tables/t/lost/give-up", {"batches": 1})
        c.save("t", "p", 2, "n\n4\n")
        with Console(c) as page:
            shown = page.run("SELECT sum(n) FROM t")
        demand(shown.endswith(" 10") or re.search("given.up", shown, re.I), f"3 of 4 rows are given up, and the console shows only: {shown}")
