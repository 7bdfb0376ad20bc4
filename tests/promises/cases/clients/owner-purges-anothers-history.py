"""P59, D71, P64: `--schemas` grants rights only there. A token that may not drop or empty a view cannot destroy it through its table."""
import os

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3, "--secure") as c:
        token = c.insist("POST", "/v1/tokens", {"name": "dbt", "rights": ["read"], "tables": ["*"], "schemas": ["staging"]})["token"]
        c.sql("CREATE SCHEMA staging")
        c.sql("CREATE TABLE staging.sales (ts TIMESTAMP, amount INT) WITH (time_column = 'ts', retention = '35 days')")
        c.sql("CREATE MATERIALIZED VIEW public.revenue WITH (retention = '10 years') AS SELECT date_trunc('day', ts) AS day, sum(amount) AS amount FROM staging.sales GROUP BY 1")
        c.sql("INSERT INTO staging.sales VALUES (now() - interval '30 days', 500)")
        c.sql("ALTER TABLE staging.sales SET (retention = '1 day')")
        assert until(lambda: c.rows("SELECT count(*) FROM staging.sales") == [[0]], 90)
        assert c.rows("SELECT amount FROM revenue") == [[500]]
        for sql in "DROP MATERIALIZED VIEW revenue", "TRUNCATE revenue", "DELETE FROM revenue":
            assert c.ask(sql, token=token)[0] == 403
        if not os.environ.get("CONTROL"):
            c.ask("DROP TABLE staging.sales PURGE", token=token)
        c.ask("UNDROP TABLE staging.sales")
        c.ask("UNDROP MATERIALIZED VIEW revenue")
        status, answer = c.ask("SELECT amount FROM revenue")
        demand(status == 200 and answer["rows"] == [[500]], f"a token with no right but `read` in public has destroyed public.revenue for good: {answer}")
