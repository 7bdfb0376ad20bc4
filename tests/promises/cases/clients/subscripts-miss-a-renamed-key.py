"""P21, D56: a list of `pg_index`, taken at each of its `generate_subscripts`, gives the key's columns, however it is spelt.
CONTROL=1 calls it plain `indkey` in both places."""
from _race import CONTROL
from lab import Cluster, case, demand

SPELLINGS = [("indkey", "indkey")] if CONTROL else [("cols", "cols"), ("indkey", "(indkey)"), ("indkey", '"indkey"')]


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        pg.execute("CREATE TABLE r (kwh INT, ts TIMESTAMP, meter INT, PRIMARY KEY (meter, ts))")
        for name, spelt in SPELLINGS:
            key = pg.execute(f"""SELECT attname FROM (SELECT indrelid, indkey AS {name}, generate_subscripts(indkey, 1) AS k FROM pg_index) i
                JOIN pg_attribute ON attrelid = indrelid AND attnum = {spelt}[k] WHERE indrelid = 'r'::regclass ORDER BY k""").fetchall()
            demand(key == [("meter",), ("ts",)], f"by {spelt}[k], the key (meter, ts) is {key}")
