"""P21: an array of instants that is cast to TEXT[] keeps the offsets, or is refused. CONTROL=1 casts the items."""
from cases.sql._sql import database
from lab import case


@case
def _():
    with database() as db:
        db.gives("SELECT array_agg(ts)::text[] FROM readings WHERE id = 1", [(["2024-01-01 10:00:00+00"],)],
                 control="SELECT array_agg(ts::text) FROM readings WHERE id = 1", may_refuse=True)
