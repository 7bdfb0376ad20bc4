"""P18: ASOF JOIN finds the contract and the price of each reading, and `verify` confirms the bill."""
import bisect

from _in_force import CONTROL, HOUR, LOCAL_DAY, START, D, Database, Price, by, local_day, newest, pairs, periods, readings, same, totals, verify

from lab import Broken, case


def suppliers():
    """ASOF finds the supplier of each reading, by local day."""
    rows, spans = readings(40), periods(40)
    with Database(readings=rows, periods=spans) as db:
        same(db.rows(f"""SELECT p.supplier, {LOCAL_DAY}, sum(r.kwh) FROM readings r
            ASOF JOIN periods p MATCH_CONDITION (r.ts >= p.valid_from) ON r.meter_id = p.meter_id GROUP BY 1, 2"""),
             totals(((p.supplier, local_day(r.ts)), r.kwh) for r, p in pairs(rows, spans)))


def before_a_first_contract():
    """ASOF keeps the readings from before a first contract, where a time marks an interval's end."""
    rows, spans = readings(40), [p for p in periods(35) if p.valid_to is None]
    of = by("meter_id", spans)
    with Database(readings=rows, periods=spans) as db:
        same(db.rows("""SELECT p.supplier, sum(r.kwh) FROM readings r
            ASOF JOIN periods p MATCH_CONDITION (r.ts > p.valid_from) ON r.meter_id = p.meter_id GROUP BY 1"""),
             totals(((p and p.supplier,), r.kwh) for r in rows for p in [newest(of[r.meter_id], r.ts, bisect.bisect_left)]))


def two_joins():
    """A bill by two ASOF joins, which verify confirms."""
    rows, spans = readings(40), periods(40)
    prices = [Price(f"t{t}", START + n * 5 * HOUR, D(11_000 + 731 * t + 97 * n * n).scaleb(-5)) for t in range(3) for n in range(-2, 12)]
    of = by("tariff", prices)
    bill = """SELECT r.meter_id, sum(r.kwh * s.price) FROM readings r ASOF JOIN periods p MATCH_CONDITION (r.ts >= p.valid_from) ON r.meter_id = p.meter_id
        ASOF JOIN prices s MATCH_CONDITION (r.ts >= s.valid_from) ON p.tariff = s.tariff GROUP BY 1"""
    with Database(readings=rows, periods=spans, prices=prices) as db:
        same(db.rows(bill), totals(((r.meter_id,), r.kwh * newest(of[p.tariff], r.ts).price) for r, p in pairs(rows, spans)))
        if not CONTROL and (outcome := verify(db.c, bill))[0] != 0:
            raise Broken(outcome[1])


@case
def _():
    suppliers()
    before_a_first_contract()
    two_joins()
