"""Three charges for each reading, or one overlapping contract in a whole fleet's, move no readings."""
# Nightly: it takes longer than a few seconds.
from _in_force import BY_CHARGE, DAY, IN_FORCE, LOCAL_DAY, START, Database, Period, charges, local_day, pairs, periods, readings, same, totals

from lab import case


def three_charges():
    """Three charges for each reading leave the readings in place."""
    rows, links = readings(2000), charges(2000)
    with Database(readings=rows, links=links) as db:
        same(db.rows(BY_CHARGE, most_bytes=len(rows) // 10), totals(((p.charge,), r.kwh * p.price) for r, p in pairs(rows, links)))


def among_a_fleet():
    """Three charges for each reading, among those of a whole fleet."""
    rows = readings(2000)
    with Database(readings=rows, links=charges(400_000)) as db:
        same(db.rows(BY_CHARGE, most_bytes=len(rows) // 10), totals(((p.charge,), r.kwh * p.price) for r, p in pairs(rows, charges(2000))))


def one_overlap():
    """One overlapping contract in a whole fleet's does not stop the settlement."""
    rows, overlap = readings(2000), [Period(77, START, START + DAY, "s9", "t0")]
    with Database(readings=rows, periods=periods(600_000) + overlap) as db:
        same(db.rows(f"SELECT p.supplier, {LOCAL_DAY}, sum(r.kwh) FROM readings r JOIN periods p ON {IN_FORCE} GROUP BY 1, 2", most_bytes=len(rows) // 10),
             totals(((p.supplier, local_day(r.ts)), r.kwh) for r, p in pairs(rows, periods(2000) + overlap)))


@case
def _():
    three_charges()
    among_a_fleet()
    one_overlap()
