"""D14, P40: no retraction revives a row that a valid CHECK forbids.

The retraction comes just before a VALIDATE commits, or takes back an UPDATE that shared its commit with the CHECK.
CONTROL=1 commits each statement by itself.
"""
import contextlib
import json
import os

import psycopg

from lab import Cluster, case, demand

CHECK = "ALTER TABLE t ADD CONSTRAINT positive CHECK (wh >= 0)"


def retract_last(c):
    batch = max(map(json.loads, c.insist("GET", "/v1/tables/t/batches").splitlines()), key=lambda it: it["snapshot"])
    c.call("DELETE", f"/v1/tables/t/batches/{batch['producer']}/{batch['seq']}")


def during_validate(c, pg):
    c.save("t", "p", 2, "meter,wh\n1,5\n")
    c.sql(CHECK + " NOT VALID")
    pg.execute("ALTER TABLE t VALIDATE CONSTRAINT positive")
    retract_last(c)
    pg.commit()


def after_one_commit(c, pg):
    pg.execute("UPDATE t SET wh = 5 WHERE wh < 0")
    pg.execute(CHECK)
    pg.commit()
    retract_last(c)


@case
def _():
    with Cluster(3) as c:
        revived = []
        for scene in during_validate, after_one_commit:
            c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
            c.save("t", "p", 1, "meter,wh\n1,-5\n")
            with contextlib.suppress(psycopg.errors.SerializationFailure), c.pg(autocommit=bool(os.environ.get("CONTROL"))) as pg:
                scene(c, pg)
                revived += [scene.__name__] * (c.rows("SELECT wh FROM t") == [[-5]])
            c.sql("DROP TABLE t PURGE")
        demand(not revived, f"a row that the valid constraint forbids counts again: {revived}")
