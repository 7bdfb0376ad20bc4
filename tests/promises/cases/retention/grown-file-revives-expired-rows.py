"""P56, P33, P64: a grown file brings no expired row back after the retention of a table that expires by row has grown. CONTROL=1 adds no column."""
from _grown_file import load_again
from lab import case


@case
def _():
    load_again("row", "10 years")
