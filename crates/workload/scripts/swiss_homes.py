"""Writes the readings of 537 Swiss homes as the CSV that `tallyfold bench --values` takes.

    pip install rdata==1.1.0
    python swiss_homes.py elcons_15min.rda > homes.csv

The input is `data/elcons_15min.rda` of the R package ResidentialEnergyConsumption, by Konstantin
Hopf and others (CC BY-SA 4.0). It has a table for each week, with a row for each home and a column
for each quarter of an hour. Homes that never read anything are left out.
"""

import csv
import sys
from collections import defaultdict

import rdata


def read_homes(path: str) -> dict[int, list[float]]:
    homes: dict[int, list[float]] = defaultdict(list)
    for week in rdata.read_rda(path)["elcons_15min"].values():
        for home, *readings in week.itertuples(index=False, name=None):
            homes[int(home)] += readings
    return {home: readings for home, readings in homes.items() if any(readings)}


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    out = csv.writer(sys.stdout)
    out.writerow(["meter_id", "kwh"])
    for home, readings in read_homes(sys.argv[1]).items():
        out.writerows((home, kwh) for kwh in readings)


if __name__ == "__main__":
    main()
