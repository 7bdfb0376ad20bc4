"""D14, P40: a new type with `USING` keeps the values of a column called `user`. CONTROL=1 writes that name in quotes."""
from _writes import CONTROL, rows, succeeds
from lab import Cluster, case, demand

USER = '"user"' if CONTROL else "user"


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        for value in f"edits.{USER}", USER:
            db.execute("DROP TABLE IF EXISTS edits; CREATE TABLE edits AS SELECT 1 AS meter, '4711' AS user")
            if succeeds(db, f'ALTER TABLE edits ALTER "user" TYPE INT USING {value}::int'):
                left = rows(db, "SELECT * FROM edits")
                demand(left == [(1, 4711)], f"after USING {value}::int the table has {left}")
