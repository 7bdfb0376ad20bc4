"""P54, P49: a restored table answers like its source, in which a give-up has brought back a row on which a `USING` fails.

The row's batch has over 32 MiB with a later default. CONTROL=1 has a short default.
"""
# Nightly: it takes longer than a few seconds.
import os
import random

from cases.backups._backups import must
from cases.replicas._replicas import answer, files, flushed, lost
from lab import Cluster, case, demand

NOTE = "n" * (10 if os.environ.get("CONTROL") else 1000)


@case
def _():
    with Cluster(1) as c:
        chance, header = random.Random(1), "meter,raw,noise\n"
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, raw TEXT, wh INT, noise BIGINT)")
        c.save("t", "p", 0, f"{header}0,n/a,0\n" + "".join(f"{-it},1,{chance.getrandbits(60)}\n" for it in range(1, 50_000)))
        flushed(c)
        older = files(c, "n0", "*.segment")
        c.save("t", "p", 1, header + "".join(f"{it},1,{chance.getrandbits(60)}\n" for it in range(50_000)))
        flushed(c)
        [newer] = set(files(c, "n0", "*.segment")) - set(older)
        c.sql("ALTER TABLE t ALTER wh TYPE BIGINT USING raw::bigint")
        c.sql(f"ALTER TABLE t ADD note TEXT DEFAULT '{NOTE}'")
        c.kill("n0")
        newer.unlink()
        c.start("n0")
        assert sum(it["batches"] for it in lost(c, "t")) == 1
        c.insist("POST", "/v1/tables/t/lost/give-up", {"batches": 1})
        before = c.rows("SELECT sum(wh) FROM t")
        must(c, "backup", "--to", c.folder / "backup")
        c.sql("DROP TABLE t PURGE")
        must(c, "restore", "--from", c.folder / "backup")
        status, body = answer(c, "SELECT sum(wh) FROM t")
        demand(status == 200 and body["rows"] == before, f"the sum was {before}, and now gets {status} {body}")
