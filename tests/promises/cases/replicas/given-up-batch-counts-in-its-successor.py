"""P3, P49, D85: the rows that an answer names as given up are not in it, so the runbook's resend counts none twice.

A column is added with a default, and the segment from before that is destroyed on every replica. The producer does as the
runbook and the 409 say, and sends its rows under new identities. CONTROL=1 adds the column without a default.
"""
from _replicas import CONTROL, answer, files, flushed, give_up, noise, put
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        for seq in range(4):
            c.save("t", "p", seq, noise(seq))
        flushed(c)
        old = [segment for node in c.nodes for segment in files(c, node, "*.segment")]
        c.sql("ALTER TABLE t ADD quality INT" + ("" if CONTROL else " DEFAULT 1"))
        assert c.healthy()
        c.kill(*c.nodes)
        for segment in old:
            segment.unlink()
        c.start(*c.nodes)
        give_up(c, "t")
        said = answer(c, "SELECT count(*) FROM t")[1]
        for seq in range(4):
            if put(c, "t", f"p/{seq}", noise(seq))[0] == 409:
                c.save("t", "again", seq, noise(seq))
        rows, lost = c.rows("SELECT count(*) FROM t"), [it["rows"] for it in said.get("given_up", [])]
        demand(rows == [[20_000]], f"of 20,000 rows an answer counted {said['rows']} and called {lost} given up; after the resend it counts {rows}")
