"""P3, P49, D85: a producer that does as the 409 for its given-up batch says has no row counted twice.

An UPDATE has moved one of the batch's rows to a batch that is not lost. Nothing was deleted, so all rows should count once.
CONTROL=1 updates nothing.
"""
from _replicas import CONTROL, files, flushed, give_up, noise, put
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        c.save("t", "p", 0, body := noise(0, 20_000))
        flushed(c)
        old = [segment for node in c.nodes for segment in files(c, node, "*.segment")]
        if not CONTROL:
            c.sql("UPDATE t SET v = 0 WHERE id = 7")
        assert c.healthy()
        c.kill(*c.nodes)
        for segment in old:
            segment.unlink()
        c.start(*c.nodes)
        assert give_up(c, "t") == 1
        status, reply = put(c, "t", "p/0", body)
        assert status in (200, 409), reply
        if "retract p/0" in str(reply):
            c.insist("DELETE", "/v1/tables/t/batches/p/0")
        if "under another identity" in str(reply):
            c.save("t", "again", 0, body)
        twice = c.rows("SELECT id FROM t GROUP BY id HAVING count(*) > 1")
        demand(not twice, f"the ids {twice} count twice after the advice of {reply}")
        demand(c.rows("SELECT count(*) FROM t") == [[20_000]], f"rows are lacking after the advice of {reply}")
