"""P21: a quoted constant in nullif or coalesce takes the type that it meets."""
from lab import case
from _sql import database


@case
def _():
    with database() as db:
        db.gives("SELECT nullif('01', id) FROM readings WHERE id = 5", [(1,)])
        db.gives("SELECT coalesce(ts::date, '9999-12-31')::text FROM readings WHERE id = 5", [("2024-01-03",)])
