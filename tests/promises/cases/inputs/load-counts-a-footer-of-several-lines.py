"""A load that exits with 0 has counted no total as a reading, also if other lines of a footer or subtotals stand beside it.

CONTROL=1 has one total as each file's last line.
"""
from _outside import CONTROL, tool, write
from lab import Cluster, case, demand

A, B = ([f"{meter},{nth}.25" for nth in range(24)] for meter in "AB")
FILES = {
    "a mean above the total": (A + B + ["Average,11.75", "Total,564"], []),
    "a spreadsheet's subtotals": (A + ["A Total,282"] + B + ["B Total,282"], []),
    "subtotals above a skipped total": (A + ["Subtotal,282"] + B + ["Subtotal,282", "Grand Total,564"], ["--skip-last-lines", "1"]),
    "an unused row below the total": (A + B + ["Total,564", ","], ["--skip-last-lines", "1", "--empty-rows", "skip"]),
}


@case
def _():
    wrong = []
    with Cluster(1) as c:
        for nth, (what, (rows, flags)) in enumerate(FILES.items()):
            c.sql(f"CREATE TABLE t{nth} (meter TEXT, kwh DOUBLE PRECISION)")
            code, _ = tool(c, "load", f"t{nth}", write(c, "export.csv", "meter,kwh", *(A + B + ["Total,564"] if CONTROL else rows)), *flags)
            [[total]] = c.rows(f"SELECT sum(kwh) FROM t{nth}")
            if code == 0 and total != 564:
                wrong.append(f"{what} gives {total}")
    demand(not wrong, f"the readings add up to 564, and with exit code 0 {'; '.join(wrong)}")
