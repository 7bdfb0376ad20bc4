"""A barrier may take `current_user` from a plain view that its reader's token does not name."""
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("CREATE TABLE readings AS SELECT meter, 10 * meter AS kwh FROM generate_series(1, 2) meter")
        c.sql("CREATE TABLE contracts AS SELECT meter, 's' || meter AS supplier FROM readings")
        c.sql("CREATE VIEW own_meters AS SELECT meter FROM contracts WHERE supplier = current_user")
        c.sql("CREATE VIEW own WITH (security_barrier) AS SELECT kwh FROM readings JOIN own_meters USING (meter)")
        tokens = {n: c.insist("POST", "/v1/tokens", {"name": f"s{n}", "rights": ["read"], "tables": ["own"]})["token"] for n in (1, 2)}
        for n in [1, 2] * 3:
            _, answer = c.ask("SELECT sum(kwh) FROM own", token=tokens[n])
            demand(answer.get("rows") == [[10 * n]], f"s{n} was told {answer}")
