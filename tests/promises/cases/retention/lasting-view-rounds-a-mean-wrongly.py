"""P64, P21, P16: a mean that is read from a view with a retention is rounded as any other is.

The means are 54.5 and 1.005, which PostgreSQL rounds to 55 and 1.01. CONTROL=1 gives the view no retention.
"""
from lab import Cluster, case, demand
from _retention import CONTROL


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, volts INT, kwh DECIMAL(12,3)) WITH (time_column = 'ts')")
        lasting = "" if CONTROL else "WITH (retention = '10 years')"
        c.sql(f"CREATE MATERIALIZED VIEW means {lasting} AS SELECT meter, avg(volts) AS volts, avg(kwh) AS kwh FROM t GROUP BY 1")
        c.save("t", "p", 1, "meter,ts,volts,kwh\n1,2026-01-01,54,1.000\n1,2026-01-02,55,1.010\n")
        due = {"round(volts)": 55, "volts::int": 55, "round(kwh, 2)": 1.01, "round(kwh * 100)": 101, "round(merged(volts))": 55}
        got = {it: float(c.rows(f"SELECT {it} FROM means")[0][0]) for it in due}
        demand(got == due, f"the view gives {got}, not {due}")
