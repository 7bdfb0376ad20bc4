"""The steps of registers meet their suppliers on the workers."""
import itertools

from _in_force import IN_FORCE, Database, by, pairs, periods, readings, same, totals

from lab import case


def by_supplier():
    """The steps of registers, by supplier, leave the readings in place."""
    rows, spans = readings(2000), periods(2000)
    steps = [b._replace(kwh=(b.total - a.total + 100_000) % 100_000) for a, b in itertools.pairwise(rows) if a.meter_id == b.meter_id]
    with Database(readings=rows, periods=spans) as db:
        same(db.rows(f"""SELECT p.supplier, sum(CASE WHEN step < 0 THEN step + 100000 ELSE step END)
            FROM (SELECT meter_id, ts, total - lag(total) OVER (PARTITION BY meter_id ORDER BY ts) AS step FROM readings) r
            JOIN periods p ON {IN_FORCE} GROUP BY 1""", most_bytes=len(rows) // 10), totals(((p.supplier,), r.kwh) for r, p in pairs(steps, spans)))


@case
def _():
    by_supplier()
