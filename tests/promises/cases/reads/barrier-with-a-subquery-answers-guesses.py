"""P59, D109: whether a barrier view fails on another supplier's row does not depend on what its reader guesses of that row.

Another's meter has two contracts, and another's reading does not fit a cast. CONTROL=1 has neither.
"""
from cases.reads._reads import CONTROL
from lab import Cluster, case, demand

OWNERS = {
    "a subquery": "(SELECT supplier FROM contracts c WHERE c.meter = r.meter) = current_user",
    "a cast to a decimal": "wh::NUMERIC(6, 2) > 0 AND lower(supplier) = current_user",
}


@case
def _():
    with Cluster(1, "--secure") as c:
        c.sql("CREATE TABLE readings (supplier TEXT, meter INT, wh BIGINT, debt INT)")
        c.sql("INSERT INTO readings VALUES ('alp', 1, 5, 0)")
        c.sql(f"INSERT INTO readings VALUES ('bay', 2, {5 if CONTROL else 50000}, 77)")
        c.sql(f"CREATE TABLE contracts AS SELECT * FROM (VALUES (1, 'alp'), (2, 'bay'), ({3 if CONTROL else 2}, 'cod')) v (meter, supplier)")
        alp = c.insist("POST", "/v1/tokens", {"name": "alp", "rights": ["read"], "tables": ["own"]})["token"]
        found = {}
        for name, owner in OWNERS.items():
            c.sql(f"CREATE OR REPLACE VIEW own WITH (security_barrier) AS SELECT meter, debt FROM readings r WHERE {owner}")
            failing = [guess for guess in range(70, 80) if c.ask(f"SELECT * FROM own WHERE debt = {guess}", token=alp)[0] != 200]
            if 0 < len(failing) < 10:
                found[name] = failing
        demand(not found, f"another's debt is 77, and just these guesses fail: {found}")
