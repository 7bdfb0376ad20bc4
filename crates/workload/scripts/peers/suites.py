"""The tables and queries that are timed beside DuckDB. Each query has the same text on both engines."""

import numpy
import pyarrow

H2O = {
    "q1": "SELECT id1, sum(v1) AS v1 FROM x GROUP BY id1",
    "q2": "SELECT id1, id2, sum(v1) AS v1 FROM x GROUP BY id1, id2",
    "q3": "SELECT id3, sum(v1) AS v1, avg(v3) AS v3 FROM x GROUP BY id3",
    "q4": "SELECT id4, avg(v1) AS v1, avg(v2) AS v2, avg(v3) AS v3 FROM x GROUP BY id4",
    "q5": "SELECT id6, sum(v1) AS v1, sum(v2) AS v2, sum(v3) AS v3 FROM x GROUP BY id6",
    "q6": """SELECT id4, id5, percentile_cont(0.5) WITHIN GROUP (ORDER BY v3) AS median_v3, stddev(v3) AS sd_v3
        FROM x GROUP BY id4, id5""",
    "q7": "SELECT id3, max(v1) - min(v2) AS range_v1_v2 FROM x GROUP BY id3",
    "q8": """SELECT id6, v3 AS largest2_v3 FROM (
            SELECT id6, v3, row_number() OVER (PARTITION BY id6 ORDER BY v3 DESC) AS order_v3
            FROM x WHERE v3 IS NOT NULL
        ) sub_query WHERE order_v3 <= 2""",
    "q9": "SELECT id2, id4, pow(corr(v1, v2), 2) AS r2 FROM x GROUP BY id2, id4",
    "q10": """SELECT id1, id2, id3, id4, id5, id6, sum(v3) AS v3, count(*) AS count
        FROM x GROUP BY id1, id2, id3, id4, id5, id6""",
}

# These have the shapes of ClickBench's queries, on h2o's table.
SHAPES = {
    "distinct text": "SELECT count(DISTINCT id3) FROM x",
    "distinct by key": "SELECT id4, count(DISTINCT id6) AS n FROM x GROUP BY id4 ORDER BY n DESC, id4 LIMIT 10",
    "top texts": "SELECT id3, count(*) AS n FROM x WHERE id3 <> '' GROUP BY id3 ORDER BY n DESC, id3 LIMIT 10",
    "top pairs": """SELECT id6, id1, count(*) AS n, avg(v2) AS v2 FROM x GROUP BY id6, id1
        ORDER BY n DESC, id6, id1 LIMIT 10""",
    "pattern": "SELECT id1, min(id3) AS id3, count(*) FROM x WHERE id3 LIKE '%77%' GROUP BY id1",
    "expressions": "SELECT id6 % 1000 AS k, sum(v1 + 1) AS a, sum(v2 * 2) AS b FROM x GROUP BY 1",
    "a million groups": "SELECT id1, id2, id4, sum(v3) AS v3, count(*) FROM x GROUP BY id1, id2, id4",
    "medians": "SELECT id3, percentile_cont(0.5) WITHIN GROUP (ORDER BY v3) AS v3 FROM x GROUP BY id3",
}

TPCH = {
    "Q1": """SELECT l_returnflag, l_linestatus, sum(l_quantity) AS sum_qty, sum(l_extendedprice) AS sum_base_price,
            sum(l_extendedprice * (1 - l_discount)) AS sum_disc_price,
            sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)) AS sum_charge,
            avg(l_quantity) AS avg_qty, avg(l_extendedprice) AS avg_price, avg(l_discount) AS avg_disc, count(*)
        FROM x WHERE l_shipdate <= DATE '1998-09-02' GROUP BY l_returnflag, l_linestatus""",
    "Q6": """SELECT sum(l_extendedprice * l_discount) AS revenue FROM x
        WHERE l_shipdate >= DATE '1994-01-01' AND l_shipdate < DATE '1995-01-01'
            AND l_discount BETWEEN 0.05 AND 0.07 AND l_quantity < 24""",
    "large orders": "SELECT l_orderkey, sum(l_quantity) AS n FROM x GROUP BY l_orderkey HAVING sum(l_quantity) > 300",
}


def h2o_rows(options):
    """The table G1, by the recipe of db-benchmark's groupby-datagen.R."""
    random = numpy.random.default_rng(108)
    rows = options.rows
    few = options.k
    many = rows // few

    def key(values, spelling=None):
        drawn = random.integers(values, size=rows, dtype=numpy.int32)
        is_null = random.permutation(values) < values * options.nulls // 100
        if spelling is None:
            return pyarrow.array(drawn + 1, mask=is_null[drawn])
        return pyarrow.array([spelling % (n + 1) for n in range(values)], mask=is_null).take(drawn)

    def measure(values):
        return pyarrow.array(values, mask=random.integers(100, size=rows) < options.nulls)

    keys = {
        "id1": key(few, "id%03d"),
        "id2": key(few, "id%03d"),
        "id3": key(many, "id%010d"),
        "id4": key(few),
        "id5": key(few),
        "id6": key(many),
    }
    measures = {
        "v1": measure(random.integers(1, 6, size=rows, dtype=numpy.int32)),
        "v2": measure(random.integers(1, 16, size=rows, dtype=numpy.int32)),
        "v3": measure(random.uniform(0, 100, size=rows).round(6)),
    }
    table = pyarrow.table(keys | measures)
    return table.sort_by([(name, "ascending") for name in keys]) if options.sorted else table


def lineitem_rows(options):
    """The columns of TPC-H's LINEITEM that those queries read, with its distributions."""
    random = numpy.random.default_rng(1)
    rows = options.rows

    def between(least, greatest):
        return random.integers(least, greatest + 1, size=rows)

    def hundredths(values):
        wide = numpy.column_stack([values, numpy.zeros_like(values)])
        return pyarrow.Array.from_buffers(pyarrow.decimal128(15, 2), rows, [None, pyarrow.py_buffer(wide)])

    def day(text):
        return numpy.datetime64(text).astype(int)

    orders = numpy.repeat(numpy.arange(rows), between(1, 7))[:rows]
    shipped = between(day("1992-01-01"), day("1998-08-02"))[orders] + between(1, 121)
    is_received = shipped + between(1, 30) <= day("1995-06-17")
    quantities = between(1, 50)
    return pyarrow.table(
        {
            "l_orderkey": orders // 8 * 32 + orders % 8,
            "l_quantity": hundredths(quantities * 100),
            "l_extendedprice": hundredths(quantities * between(90_000, 210_000)),
            "l_discount": hundredths(between(0, 10)),
            "l_tax": hundredths(between(0, 8)),
            "l_returnflag": pyarrow.array(["N", "A", "R"]).take(is_received * between(1, 2)),
            "l_linestatus": pyarrow.array(["F", "O"]).take((shipped > day("1995-06-17")).astype(int)),
            "l_shipdate": pyarrow.array(shipped.astype(numpy.int32), pyarrow.date32()),
        }
    )


SUITES = {"h2o": (h2o_rows, H2O), "shapes": (h2o_rows, SHAPES), "tpch": (lineitem_rows, TPCH)}
