"""P21: an IN that reads no column, as the value that another IN seeks, is answered or refused."""
from lab import case
from _sql import database


@case
def _():
    with database() as db:
        db.gives("""SELECT meter FROM meters WHERE ((SELECT max(meter) FROM meters) IN (SELECT meter FROM readings)) IS TRUE
                    IN (SELECT m.meter > 1 FROM meters m LEFT JOIN readings r ON r.cost = m.quota)""", [(1,), (2,), (4,)], may_refuse=True)
