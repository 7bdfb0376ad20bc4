"""D1: a check keeps the zone that declared it when a session in another validates, copies or retypes it. CONTROL=1 stays in that zone."""
import os

import psycopg

from lab import Broken, Cluster, case, demand


@case
def _():
    with Cluster(1) as c, c.pg() as db:
        for nth, (zone, midnight, before) in enumerate([("UTC", "2026-01-01T00:00Z", "2025-12-31T23:59Z"), ("Europe/Zurich", "2025-12-31T23:00Z", "2025-12-31T22:59Z")]):
            db.execute(f"SET TIME ZONE '{zone}'")
            db.execute(f"CREATE TABLE t{nth} (n INT, ts TIMESTAMPTZ)")
            db.execute(f"INSERT INTO t{nth} VALUES (1, '{midnight}')")
            db.execute(f"ALTER TABLE t{nth} ADD CONSTRAINT recent CHECK (ts >= '2026-01-01') NOT VALID")
            if not os.environ.get("CONTROL"):
                db.execute("SET TIME ZONE 'America/New_York'")
            for change in "VALIDATE CONSTRAINT recent", "ALTER n TYPE BIGINT", "RENAME ts TO at":
                try:
                    db.execute(f"ALTER TABLE t{nth} {change}")
                except psycopg.Error as error:
                    raise Broken(f"{change}, of a check from {zone}: {error}") from None
            db.execute(f"CREATE TABLE copied{nth} (LIKE t{nth} INCLUDING ALL)")
            for table in f"t{nth}", f"copied{nth}":
                saved = [c.call("PUT", f"/v1/tables/{table}/batches/p/{seq}", f"at\n{time}\n", content_type="text/csv")[0] for seq, time in enumerate([before, midnight])]
                demand(saved == [400, 200], f"the batches for {table} just before and at midnight in {zone} got {saved}")
