"""Tables of the same names in two schemas, whose columns and retentions change while rivals write to them.

Each round has schemas of its own, and lasts a few seconds. A bill has a number of its own, and an age in days or no time.
No change of a column may change a value, and every column that is added has the default 1.
"""
TENANTS = ("north", "south")
AGES = (None, 1, 40, 60, 200)
RETENTIONS = (None, 100, 30)  # in days, or for ever
COUNTERS = (1, 2)
FIRST_WH = 10


def declarations(schema):
    yield f"CREATE SCHEMA IF NOT EXISTS {schema}"
    yield f"CREATE TABLE IF NOT EXISTS {schema}.bills (id BIGINT NOT NULL, ts TIMESTAMP, wh INT, unit INT DEFAULT 1) WITH (time_column = 'ts')"
    yield f"CREATE MATERIALIZED VIEW IF NOT EXISTS {schema}.days WITH (retention = 'forever') AS SELECT id, ts::date AS day, count(*) AS n FROM {schema}.bills GROUP BY 1, 2"
    yield f"CREATE TABLE IF NOT EXISTS {schema}.totals (id BIGINT PRIMARY KEY, wh INT)"
    yield f"INSERT INTO {schema}.totals VALUES {', '.join(f'({counter}, 0)' for counter in COUNTERS)} ON CONFLICT DO NOTHING"


def purges(schema):
    yield f"DROP MATERIALIZED VIEW IF EXISTS {schema}.days PURGE"
    yield from (f"DROP TABLE IF EXISTS {schema}.{table} PURGE" for table in ("bills", "totals"))
    yield f"DROP SCHEMA IF EXISTS {schema}"
