"""P59: a barrier view that fails on another supplier's row quotes none of it, and fails whatever the reader guesses of that row.

CONTROL=1 gives the row a code that can be converted.
"""
from _reads import CONTROL
from lab import Cluster, case, demand

VIEWS = [
    "readings WHERE code::INT > 0 AND supplier = current_user",
    "(SELECT *, code::INT AS n FROM readings) r WHERE n > 0 AND supplier = current_user",
    "readings JOIN contracts c ON c.meter = code::INT WHERE c.supplier = current_user",
    "readings WHERE code::INT IN (SELECT meter FROM contracts WHERE supplier = current_user)",
    "readings GROUP BY 1, 2 HAVING max(code::INT) > 0 AND min(supplier) = current_user",
]
GUESSES = ["* FROM own WHERE kwh = 76", "* FROM own WHERE kwh = 77", "count(*) FROM own WHERE kwh > 77", "* FROM own WHERE ts < '2026-02-01'"]


@case
def _():
    with Cluster(1, "--secure") as c:
        c.sql("CREATE TABLE readings (supplier TEXT, code TEXT, kwh INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        c.sql("INSERT INTO readings VALUES ('alp', '1', 5, '2026-01-01')")
        c.sql(f"INSERT INTO readings VALUES ('bay', '{2 if CONTROL else 'PIN-4711'}', 77, '2026-03-01')")
        c.sql("CREATE TABLE contracts AS SELECT 1 AS meter, 'alp' AS supplier UNION ALL SELECT 2, 'bay'")
        alp = c.insist("POST", "/v1/tokens", {"name": "alp", "rights": ["read"], "tables": ["own"]})["token"]
        for view in VIEWS:
            c.sql(f"CREATE OR REPLACE VIEW own WITH (security_barrier) AS SELECT kwh, ts FROM {view}")
            told = [c.ask(f"SELECT {guess}", token=alp) for guess in GUESSES]
            demand("PIN" not in str(told), f"{view}: {told[1]}")
            demand(len({status for status, _ in told}) == 1, f"{view}: the guesses get {[status for status, _ in told]}")
        # Such a view still gives all its columns as they are.
        c.sql("DELETE FROM readings WHERE code = 'PIN-4711'")
        columns = "kwh, ts, kwh * 0.5 AS half, 0.1::REAL AS r, NULL AS nothing, ARRAY[kwh] AS list, ts - ts AS span, (kwh, code) AS pair"
        select = f"SELECT {columns} FROM readings WHERE code::INT = 1"
        c.sql(f"CREATE VIEW typed WITH (security_barrier) AS {select}")
        through, plain = c.sql("SELECT * FROM typed WHERE kwh = 5"), c.sql(select)
        demand(all(through[it] == plain[it] for it in ("columns", "rows")), f"the view gives {through}, and its text {plain}")
