"""P21: a mean, a root or a logarithm that misses a half or a whole number only past its 15th digit is rounded as what it is."""
from _sql import database
from lab import case


@case
def _():
    with database() as db:
        query = "SELECT round(avg(x) * 1, 2), ceil(log(2, {})), ceil(sqrt({})) FROM (VALUES ({})) t (x)"
        db.gives(query.format(2**45 + 1, "900000000000001.0", "0.004999999999999999"), [(0, 46, 30000001)],
                 control=query.format(2**45 + 10**9, "900000000100000.0", "0.0049"))
