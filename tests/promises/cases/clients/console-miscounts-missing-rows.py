"""P27: a partial answer says what it lacks, also in the console, and also if the gateway knows only `rows_at_most`."""
# Nightly: it needs a browser.
from _console import CONTROL, Console
from lab import Cluster, case, demand


@case
def _():
    with Cluster(9) as c:
        c.sql(f"CREATE TABLE t (n INT {'' if CONTROL else 'PRIMARY KEY'}, district INT) WITH (placement = 'scattered')")
        for seq in range(30):
            c.save("t", f"p{seq}", 1, "n,district\n" + "".join(f"{seq * 10 + it},{seq}\n" for it in range(10)))
        state = c.state()
        gateways = {"n0", "n1", "n2"}
        partition = min((it for it in state["partitions"] if it["rows"] and "n0" not in it["replicas"]), key=lambda it: len(gateways & set(it["replicas"])))
        c.kill(*partition["replicas"])
        answer = c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t", "on_unreachable": "partial", "cache": False})
        assert answer["missing"], answer
        lacking = sum(it.get("rows") or it["rows_at_most"] for it in answer["missing"])
        with Console(c) as page:
            shown = page.run("SELECT count(n) FROM t", on_unreachable="partial")
        demand(f"{lacking} rows" in shown, f"the answer lacks {lacking} rows, and the console shows: {shown[:200]}")
