"""P29, D10, D12: an UPDATE, MERGE or DELETE of over 4,096 rows takes no others, also if it tests a column called `user`.

CONTROL=1 writes that name in quotes.
"""
from _writes import CONTROL
from lab import Cluster, case, demand

BY_ANNA = ('e."user"' if CONTROL else "e.user") + " = 'anna'"
STATEMENTS = [
    f"UPDATE edits e SET wh = wh * m.factor FROM meters m WHERE m.meter = e.meter AND {BY_ANNA}",
    f"MERGE INTO edits e USING meters m ON m.meter = e.meter WHEN MATCHED AND {BY_ANNA} THEN UPDATE SET wh = 0",
    f"DELETE FROM edits e WHERE meter IN (SELECT meter FROM meters) AND {BY_ANNA}",
]


@case
def _():
    with Cluster(1) as c:
        db, losses = c.pg(), []
        db.execute("CREATE TABLE meters AS SELECT g AS meter, 2 AS factor FROM generate_series(1, 5000) g")
        for statement in STATEMENTS:
            db.execute('DROP TABLE IF EXISTS edits; CREATE TABLE edits (meter INT, "user" TEXT, wh INT)')
            for user in "anna", "ben":
                db.execute(f"INSERT INTO edits SELECT meter, '{user}', 10 FROM meters")
            tag = db.execute(statement).statusmessage
            [[left]] = c.rows("""SELECT count(*) FROM edits WHERE "user" = 'ben'""")
            if left != 5000:
                losses.append(f"{tag} leaves {left}")
        demand(not losses, f"of the other user's 5000 rows, {', '.join(losses)}")
