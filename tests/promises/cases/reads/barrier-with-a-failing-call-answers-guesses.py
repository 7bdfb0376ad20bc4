"""P59: whatever call of a barrier view fails on another supplier's row, it fails alike for every guess of that row.

CONTROL=1 gives that row values on which nothing fails.
"""
from _reads import CONTROL
from lab import Cluster, case, demand

OWN = "supplier = current_user"
FAILING = ["chr(n) <> ''", "format(code, 1) <> ''", "'x' ~ code", "'x%(x' LIKE code", "substring(code, 1, n) <> 'x'",
           "regexp_replace('x', code, '') <> ''", "ts + n * INTERVAL '1000 years' > '2000-01-01'", "day + n > '2000-01-01'",
           "make_date(2026, n, 1) > '2000-01-01'", "ts AT TIME ZONE zone > '2000-01-01'", "encode(decode(code, 'hex'), 'hex') <> ''"]
VIEWS = [f"readings WHERE CASE WHEN {it} THEN {OWN} END" for it in FAILING] + [
    "readings GROUP BY 1, 2 HAVING sum(huge) > 0 AND min(supplier) = current_user",
    f"(SELECT *, sum(huge) OVER (PARTITION BY kwh, ts) AS total FROM readings) r WHERE total > 0 AND {OWN}",
    f"(SELECT * FROM readings WHERE CASE WHEN code::INT > 0 THEN {OWN} END LIMIT 5) r",
    f"(SELECT * FROM readings ORDER BY {OWN} DESC, code::INT LIMIT 1) r",
    f"(SELECT DISTINCT ON (kwh, ts) * FROM readings ORDER BY kwh, ts, code::INT) r WHERE {OWN}",
    f"readings WHERE CASE WHEN code::INT > 0 THEN {OWN} END",
    "readings JOIN contracts ON meter = code::INT AND holder = current_user",
]
GUESSES = ["* FROM own WHERE kwh = 76", "* FROM own WHERE kwh = 77", "count(*) FROM own WHERE kwh > 77", "* FROM own WHERE ts < '2026-02-01'",
           "* FROM own LIMIT 1", "* FROM own ORDER BY ts LIMIT 1", "* FROM own ORDER BY ts DESC LIMIT 1", "* FROM own WHERE kwh = 5 LIMIT 1",
           "* FROM own WHERE kwh = 6 LIMIT 1", "1 FROM own LIMIT 1", "* FROM own LIMIT 100000", "min(ts) FROM own", "1 WHERE EXISTS (SELECT 1 FROM own WHERE kwh = 5)"]


@case
def _():
    with Cluster(1, "--secure") as c:
        c.sql("CREATE TABLE readings (supplier TEXT, code TEXT, zone TEXT, n INT, huge DECIMAL(38,0), day DATE, kwh INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        harmless = "'10', 'UTC', 1, 1, '2026-01-01'"
        c.sql(f"INSERT INTO readings VALUES ('alp', {harmless}, 5, '2026-01-01')")
        other = harmless if CONTROL else f"'x%(\\', 'Nowhere', -2147483647, {'9' * 38}, '2026-01-01'"
        c.sql(f"INSERT INTO readings VALUES ('bay', {other}, 77, '2026-03-01'), ('bay', {other}, 77, '2026-03-01')")
        c.sql(f"INSERT INTO readings VALUES ('alp', {harmless}, 6, '2026-05-01')")
        c.sql("CREATE TABLE contracts AS SELECT 10 AS meter, 'alp' AS holder")
        alp = c.insist("POST", "/v1/tokens", {"name": "alp", "rights": ["read"], "tables": ["own"]})["token"]
        telling = []
        for view in VIEWS:
            c.sql(f"CREATE OR REPLACE VIEW own WITH (security_barrier) AS SELECT kwh, ts FROM {view}")
            told = [c.ask(f"SELECT {guess}", token=alp)[0] for guess in GUESSES]
            if set(told) != {200 if CONTROL else 400}:
                telling.append(f"{view}: the guesses get {told}")
        demand(not telling, "; ".join(telling))
