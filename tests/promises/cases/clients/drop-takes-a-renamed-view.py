"""D60, P34: a transaction gets 40001 if another has renamed a name that it needs. It does not drop the view under its new name."""
import os
import threading

import psycopg

from lab import Cluster, case, demand

KIND = "VIEW" if os.environ.get("CONTROL") else "MATERIALIZED VIEW"


@case
def _():
    with Cluster(1) as c:
        db, other, renamed = c.pg(), c.pg(), []
        db.execute(f"CREATE TABLE readings (wh INT); CREATE {KIND} draft AS SELECT sum(wh) FROM readings")
        db.execute(f"BEGIN; DROP {KIND} draft")
        rival = threading.Thread(target=lambda: renamed.append(other.execute(f"ALTER {KIND} draft RENAME TO totals")), daemon=True)
        rival.start()
        rival.join(5)
        try:
            db.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            pass
        rival.join(60)
        demand(not renamed or c.ask("SELECT * FROM totals")[0] == 200, "draft was renamed to totals, and a DROP of draft that committed later took totals")
