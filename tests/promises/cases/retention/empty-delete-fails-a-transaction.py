"""P39: a DELETE that finds no row changes nothing, so it fails no other transaction, also where batches have expired.
CONTROL=1 leaves that DELETE out."""
import os

import psycopg
from lab import Cluster, case, demand, until

STATEMENTS = ["INSERT INTO {0} SELECT * FROM {0}", "UPDATE {0} SET meter = 2", "DELETE FROM {0} WHERE meter = 1", "ALTER TABLE {0} ALTER meter TYPE TEXT"]


@case
def _():
    failed = []
    with Cluster(1) as c:
        trials = [(f"t{level[0].lower()}{len(level)}_{nth}", level, sql)
                  for level in ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE") for nth, sql in enumerate(STATEMENTS)]
        for table, *_ in trials:
            c.sql(f"CREATE TABLE {table} (meter INT, day DATE) WITH (time_column = 'day')")
            for age in (50, 1):
                c.sql(f"INSERT INTO {table} VALUES (1, current_date - {age})")
            c.sql(f"ALTER TABLE {table} SET (retention = '30 days')")
        for table, level, sql in trials:
            assert until(lambda table=table: c.rows(f"SELECT count(*) FROM {table}") == [[1]], 40)
            with c.pg() as session:
                session.execute(f"BEGIN ISOLATION LEVEL {level}")
                session.execute(sql.format(table))
                if not os.environ.get("CONTROL"):
                    c.sql(f"DELETE FROM {table} WHERE meter = 777")
                try:
                    session.execute("COMMIT")
                except psycopg.errors.SerializationFailure:
                    failed.append(f"{sql.split()[0]} at {level}")
    demand(not failed, f"40001 for {', '.join(failed)}")
