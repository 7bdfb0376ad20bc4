"""P21: expressions that differ only in their brackets, or within a subquery, are not taken for one another."""
from lab import case
from _sql import database


@case
def _():
    with database() as db:
        db.gives("SELECT unnest(ARRAY[(SELECT max(meter) FROM meters)]), unnest(ARRAY[(SELECT max(meter) FROM readings)])", [(4, 3)])
        db.gives("""SELECT meter, (meter = 1 OR meter = 2) AND feeder = 1 FROM meters GROUP BY 1, 2, feeder
                    ORDER BY meter = 1 OR meter = 2 AND feeder = 1 DESC, 1 LIMIT 1""", [(1, False)])
        db.gives('SELECT reverse(tag) AS tag FROM readings WHERE id IN (2, 3) ORDER BY tag COLLATE "C" LIMIT 1', [("ba",)])
