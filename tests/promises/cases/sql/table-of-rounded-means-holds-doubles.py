"""P21: a table that is made from means of exact numbers holds decimals, so its cents add up and its halves round as before.

A bare mean is a double, as the manual says. A refusal to make the table will do. CONTROL=1 casts the columns.
"""
from _sql import database, is_refusal
from lab import case, demand

TABLES = {
    "cents": ("round(avg(meter) / 10, 2)", "SELECT sum(x) = 0.3 FROM cents WHERE meter < 3", [(True,)]),
    "halves": ("avg(kwh) + 0", "SELECT x::int FROM halves WHERE meter < 3", [(3,), (1,)]),
}


@case
def _():
    with database() as db:
        for name, (value, query, expected) in TABLES.items():
            create = f"CREATE TABLE {name} AS SELECT meter, {{}} AS x FROM readings GROUP BY 1"
            outcome = db.run(create.format(value), control=create.format(f"{value}::numeric(10,2)"))
            if isinstance(outcome, Exception):
                demand(is_refusal(outcome), f"{outcome} from making {name}")
            else:
                db.gives(query, expected)
