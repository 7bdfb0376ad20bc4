"""P51: limited tokens that hold all the cursors they can get leave an admin a place for a query. CONTROL=1 has one token."""
import psycopg

from _safety import CONTROL, token
from lab import Cluster, case, demand


@case
def _():
    for query in "SELECT 1", "SELECT oid FROM pg_namespace":
        with Cluster(1, "--secure") as c:
            held, cursors = [], "".join(f"DECLARE c{n} CURSOR FOR {query};" for n in range(16))
            for name in ["one"] if CONTROL else ["one", "two"]:
                secret = token(c, name, ["read"], ["other"])
                try:
                    while True:
                        held.append(c.pg(token=secret))
                        held[-1].execute(f"SET statement_timeout = 0; BEGIN; {cursors}")
                except psycopg.errors.InsufficientResources:
                    pass
            status, answer = c.ask(query)
            demand(status == 200, f"beside {len(held)} sessions of limited tokens, the admin's {query} got {status} {answer}")
