"""P21, D56: a slice of `indkey` is counted from 1, as in PostgreSQL, though it keeps that name. CONTROL=1 gives it another."""
from _race import CONTROL
from lab import Cluster, case, demand

NAME = "cols" if CONTROL else "indkey"


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        pg.execute("CREATE TABLE r (kwh INT, ts TIMESTAMP, meter INT, PRIMARY KEY (meter, ts))")
        first = pg.execute(f"""SELECT attname FROM (SELECT indrelid, indkey[0:indnkeyatts - 1] AS {NAME} FROM pg_index) i
            JOIN pg_attribute ON attrelid = indrelid AND attnum = {NAME}[1] WHERE indrelid = 'r'::regclass""").fetchall()
        demand(first == [("meter",)], f"the key (meter, ts) begins with {first}")
