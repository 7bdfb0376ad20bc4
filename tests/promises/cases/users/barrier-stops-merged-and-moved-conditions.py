"""P59: a reader of a barrier gets no other statistic of the rows behind its groups, and no error from a row that it leaves
out, whether by `merged`, through a view with a retention, or beside `unnest`."""
from lab import Cluster, case, demand

BARRIER = "WITH (security_barrier) AS SELECT"
VIEWS = {
    "typical": "approx_quantile(kwh, 0.5) AS kwh FROM readings",
    "own_totals": "name, sum(kwh) AS kwh FROM readings JOIN contracts USING (meter) WHERE supplier = current_user GROUP BY 1",
    "shared": "kwh FROM readings, unnest(ARRAY[seller, 'grid']) party WHERE party = current_user",
    "own_days": "name, day, kwh FROM days WHERE supplier_of_day = current_user",
}


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("CREATE TABLE readings (meter INT, ts TIMESTAMP, name TEXT, seller TEXT, kwh INT) WITH (time_column = 'ts')")
        c.sql("INSERT INTO readings VALUES (1, now(), '5', 's1', 1), (1, now(), '5', 's1', 2), (2, now(), 'secret', 's2', 77)")
        c.sql("CREATE TABLE contracts AS SELECT 1 AS meter, 's1' AS supplier UNION ALL SELECT 2, 's2'")
        c.sql("CREATE MATERIALIZED VIEW days WITH (retention = '10 years') AS SELECT name, time_bucket('1 day', ts) AS day, "
              "min(seller) AS supplier_of_day, sum(kwh) AS kwh FROM readings GROUP BY 1, 2")
        for name, select in VIEWS.items():
            c.sql(f"CREATE VIEW {name} {BARRIER} {select}")
        token = c.insist("POST", "/v1/tokens", {"name": "s1", "rights": ["read"], "tables": [*VIEWS]})["token"]

        leaks = []
        for sql, own in [
            ("SELECT sum(kwh)::INT FROM own_days WHERE name::INT > 0", [[3]]),
            ("SELECT sum(kwh)::INT FROM own_days WHERE name = '5' AND day > '2020-01-01'", [[3]]),
            ("SELECT count(*) FROM shared WHERE kwh + 2147483600 > 0", [[2]]),
            ("SELECT merged(kwh) FROM own_totals WHERE name::INT > 0", None),
            ("SELECT merged(kwh) FROM own_totals GROUP BY name::INT", None),
            ("SELECT merged(kwh, 1.0) FROM typical", None),
        ]:
            status, answer = c.ask(sql, token=token)
            told = answer["rows"] if status == 200 else answer["error"]["message"]
            if not (told == own if own else status == 400 and '"merged"' in told):
                leaks.append(f"{sql}: {told}")
        demand(not leaks, leaks)
