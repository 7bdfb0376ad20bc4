"""P21: a parameter beside a mean of decimals is a decimal, also if the driver has its type described first, as asyncpg does."""
from _users import CONTROL, describe
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (kwh DECIMAL(12,3)); INSERT INTO t VALUES (4), (6)")
        describe(db, f"SELECT round(avg(kwh) * $1{'::numeric' if CONTROL else ''}) AS cents FROM t")
        cents = db.pgconn.exec_prepared(b"", [b"28.5"]).get_value(0, 0)
        demand(float(cents) == 143, f"a mean of 5 kWh at 28.5 cents is rounded to {cents.decode()}, where PostgreSQL has 143")
