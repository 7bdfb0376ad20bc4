"""A given-up batch can be sent again, unless a removal may have touched it (runbooks.md). A DELETE that finds nothing,
on a day that the batch does not have, cannot have. CONTROL=1 leaves that DELETE out."""
import datetime
import os
import shutil

from lab import Cluster, case, demand, until


def reading(age):
    return f"meter,day\n1,{datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(age)}\n"


@case
def _():
    with Cluster(1, erase_within_ms=6000) as c:
        c.sql("CREATE TABLE t (meter INT, day DATE) WITH (time_column = 'day')")
        c.save("t", "p", 0, reading(50))
        c.save("t", "p", 1, batch := reading(1))
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[1]], 40)
        if not os.environ.get("CONTROL"):
            c.sql("DELETE FROM t WHERE meter = 777 AND day = current_date - 20")
            assert until(lambda: not c.rows("SELECT 1 FROM system.erasures WHERE NOT done"), 60)
        c.kill("n0")
        shutil.rmtree(c.data("n0") / "shards")
        c.start("n0")
        lost = until(lambda: (reply := c.call("GET", "/v1/tables/t/lost"))[0] == 200 and reply[1]["lost"], 40)
        c.insist("POST", "/v1/tables/t/lost/give-up", {"batches": sum(it["batches"] for it in lost)})
        assert c.healthy()
        status, reply = c.call("PUT", "/v1/tables/t/batches/p/1", batch, content_type="text/csv")
        demand(status == 200 and c.rows("SELECT count(*) FROM t") == [[1]], f"the lost batch gets {status} {reply}")
