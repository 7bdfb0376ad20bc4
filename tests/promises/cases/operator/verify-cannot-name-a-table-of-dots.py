"""P57: `verify` checks an answer over a table called `..`. CONTROL=1 calls it `...`."""
from _commands import CONTROL, tool
from lab import Cluster, case, demand


@case
def _():
    name = '"..."' if CONTROL else '".."'
    with Cluster(1) as c:
        if c.ask(f"CREATE TABLE {name} AS SELECT 1 AS n")[0] == 400:
            return
        code, said = tool(c, "verify", f"SELECT n FROM {name}")
        demand(code == 0, f"verify exits with {code}: {said}")
