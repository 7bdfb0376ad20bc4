"""P52, P65: a migration waits for a voter, and the operator tries the earlier release again. That refuses the folders, or at least does no harm.

EARLIER names the binary of febcaf38. CONTROL=1 leaves that try out.
"""
import time

from _releases import CONTROL, EARLIER, THIS, last_words, try_start, use
from lab import Cluster, case, demand, until


@case
def _():
    use(EARLIER)
    with Cluster(7, epoch_batches=4) as c:
        c.sql("CREATE TABLE t (n INT)")
        for producer in range(60):
            c.save("t", f"p{producer}", 1, "n\n1\n")
        assert c.healthy()
        c.kill(*c.nodes)
        use(THIS)
        c.start(*(node for node in c.nodes if node != "n5"))
        assert until(lambda: "waits for n5" in str(c.ask("SELECT count(*) FROM t")), 30)
        c.kill(*c.nodes)
        confirmed, lost = 60, []
        if not CONTROL:
            use(EARLIER)
            try_start(c, *c.nodes)
            time.sleep(8)
            confirmed += sum(c.call("PUT", f"/v1/tables/t/batches/q{n}/1", "n\n1\n", content_type="text/csv", timeout=3)[0] == 200 for n in range(6))
            status, listing = c.call("GET", "/v1/tables/t/lost", timeout=5)
            lost = listing["lost"] if status == 200 else []
            c.kill(*c.nodes)
        use(THIS)
        try_start(c, *c.nodes)
        demand(c.healthy(40), f"the upgrade cannot be finished: {last_words(c)}")
        demand(c.rows("SELECT count(*) FROM t WHERE n % 2 = 1") == [[confirmed]], "confirmed batches are lost")
        demand(not lost, "the earlier release offered to give up batches that were on disk")
