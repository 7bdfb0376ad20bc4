"""P1, P21, P29, D12: a MERGE whose source reads the target's row is refused, as in PostgreSQL, or changes only the rows that it counts.

CONTROL=1 has it change at most 4,096 rows, which are listed whole.
"""
import os

from lab import Cluster, case, demand

ROWS = 2000 if os.environ.get("CONTROL") else 20_000


@case
def _():
    with Cluster(3) as c:
        c.sql(f"CREATE TABLE readings AS SELECT i meter, i % 2 tariff, 1 price FROM generate_series(1, {ROWS}) i")
        c.sql("CREATE TABLE prices AS SELECT 1 tariff, 7 price")
        status, answer = c.ask("""MERGE INTO readings r USING LATERAL (SELECT price FROM prices WHERE tariff = r.tariff) p ON true
                                  WHEN MATCHED THEN UPDATE SET price = p.price""")
        left = c.rows("SELECT count(*) FROM readings")[0][0]
        demand(left == ROWS, f"a MERGE that updated {answer.get('rows_affected')} rows ({status}) has left {left} of {ROWS}")
