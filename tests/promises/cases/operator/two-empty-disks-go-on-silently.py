"""P43, D86: two of three nodes start on empty folders, and the third has missed a batch. No answer lacks that batch
without naming a loss, and `accept-loss` gets the cluster going. CONTROL=1 spares one of the two disks."""
# Nightly: it takes longer than a few seconds.
from _commands import CONTROL, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        assert c.healthy()
        c.kill("n2")
        c.save("t", "p", 2, "n\n2\n")
        c.kill("n0", "n1")
        for node in ["n0", "n1"][CONTROL:]:
            c.wipe(node)
        c.start("n2", "n0", "n1")

        def reply():
            return str(c.ask("SELECT * FROM t", "n2", timeout_ms=3000))
        assert until(lambda: (said := reply()).startswith("(200") or "waits for n0, n1" in said, 60), reply()
        if "waits for" in reply():
            code, said = tool(c, "cluster accept-loss")
            assert code == 0, said
        assert c.healthy()
        answer = c.sql("SELECT count(*) FROM t")
        demand(answer["rows"] == [[2]] or answer.get("given_up"), f"2 batches were confirmed; the answer is {answer['rows']}, and names no loss")
