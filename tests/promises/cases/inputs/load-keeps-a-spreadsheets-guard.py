"""A code that is written ="5414…", so that a spreadsheet keeps its digits, is saved without that sign and those quotes.

Kind: a wrapping that is part of the dialect, and not of the value. CONTROL=1 writes the code bare.
"""
from _outside import CONTROL, must, write
from lab import Cluster, case, demand

EAN = "541400000000000001"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (datum DATE, ean TEXT, volume DECIMAL(9,3))")
        written = EAN if CONTROL else f'="{EAN}"'
        must(c, "load", "t", write(c, "verbruik.csv", "Datum;EAN;Volume", f"13-01-2026;{written};0,026"))
        saved = c.rows("SELECT ean FROM t")
        demand(saved == [[EAN]], f"the meter is saved as {saved}, which no join finds")
