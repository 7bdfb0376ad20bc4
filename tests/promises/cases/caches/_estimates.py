"""Cached estimates under appends, corrections, deletions and expiry into a view, against the true values: `_estimates.py SEED STEPS`."""
import datetime
import sys

import numpy

from lab import Cluster, case, demand

KEYS, GROUPS, FRACTIONS = 400_000, 4, [0.02, 0.25, 0.5, 0.9, 0.99]
ITEMS = "g, approx_count_distinct(v) d, approx_top_k(z, 5) t, " + ", ".join(f"approx_quantile(v, {it}) q{n}" for n, it in enumerate(FRACTIONS))


@case
def _():
    r, errors = numpy.random.default_rng(int(sys.argv[1])), {"distinct": [], "top": [], "rank": []}
    v, z, counts, expired = numpy.zeros(KEYS, int), numpy.zeros(KEYS, int), numpy.zeros(KEYS, bool), numpy.zeros(KEYS, bool)
    g, age = numpy.arange(KEYS) % GROUPS, numpy.arange(KEYS) % 7 * 10 + 5
    days = {it: datetime.date.today() - datetime.timedelta(int(it)) for it in set(age)}
    with Cluster(6, fan_in=2) as c:
        c.sql("CREATE TABLE t (m INT, ts TIMESTAMP, g INT, v BIGINT, z INT, PRIMARY KEY (m, ts)) WITH (time_column = 'ts')")
        c.sql(f"CREATE MATERIALIZED VIEW lasting WITH (retention = 'forever') AS SELECT {ITEMS} FROM t GROUP BY 1")
        kept = 70
        for step in range(int(sys.argv[2])):
            if step % 25 == 24 and kept > 20:
                kept -= 10
                c.sql(f"ALTER TABLE t SET (retention = '{kept} days')")
                expired |= counts & (age > kept)
                counts &= age < kept
                while c.rows("SELECT count(*) FROM t") != [[counts.sum()]]:
                    pass
            elif step % 4 == 3:
                low = int(numpy.quantile(v[counts], r.uniform(0, 0.9)))
                c.sql(f"DELETE FROM t WHERE v BETWEEN {low} AND {low + 10**7}")
                counts &= (v < low) | (v > low + 10**7)
            else:
                keys = r.choice(numpy.flatnonzero(age < kept), 80_000 if step < 3 else r.choice([5, 300, 3000, 10_000]), replace=False)
                v[keys], z[keys], counts[keys] = r.integers(r.choice([0, 9 * 10**8]), 10**9, len(keys)), r.zipf(1.1, len(keys)) % 10**6 + step % 3, True
                c.save("t", f"p{step % 9}", step, "m,ts,g,v,z\n" + "".join(f"{it},{days[age[it]]},{g[it]},{v[it]},{z[it]}\n" for it in keys))
            for sql, rows in [(f"SELECT {ITEMS} FROM t GROUP BY 1", counts), (f"SELECT {ITEMS} FROM t WHERE m + z >= 0 GROUP BY 1", counts), ("SELECT * FROM lasting", counts | expired)]:
                for group, distinct, top, *quantiles in c.rows(sql):
                    values, others = v[rows & (g == group)], z[rows & (g == group)]
                    errors["distinct"].append(abs(distinct / len(numpy.unique(values)) - 1) / 0.02)
                    errors["top"] += [abs(it["count"] - (others == it["value"]).sum()) / len(others) / 0.001 for it in top]
                    errors["rank"] += [abs((values <= it).mean() - fraction) / 0.01 for it, fraction in zip(quantiles, FRACTIONS)]
        for kind, shares in errors.items():
            print(f"{kind}: {len(shares)} values, {sum(it > 1 for it in shares)} beyond their bound, the worst at {max(shares):.2f} of it")
        demand(max(errors["top"]) <= 1 and all(numpy.mean(numpy.array(it) > 1) < 0.03 for it in errors.values()), "too many estimates miss their bounds")
