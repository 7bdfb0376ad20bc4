"""An export with a date and a time of day in two columns, and columns that nobody wants, gives the rows of a clean file.

The layouts are those of utilities' portals: titles, semicolons, a clock of twelve hours, and autumn's repeated hour.
"""
import json

import pyarrow
import pyarrow.parquet
from _outside import tool, write
from lab import Cluster, case, demand

QUARTERS = ["01:45", "02:00", "02:30", "02:00", "02:30", "03:00"]
RIGHT = [[f"2025-10-{time}:00Z", f"{n}.500"] for n, time in enumerate(["25T23:45", "26T00:00", "26T00:30", "26T01:00", "26T01:30", "26T02:00"])]
EXPORTS = {
    "semicolons.csv": (["\ufeffVan datum;Van tijdstip;Naam;kWh;Adres", *(f"26-10-2025;{time}:00;Ada;{n},5;L" for n, time in enumerate(QUARTERS))],
                       ["--join-time=ts=Van datum,Van tijdstip", "--leave-out=Naam,Adres"]),
    "titled.csv": (["Name,Ada", "Account,0123", "", "TYPE,DATE,START TIME,END TIME,kWh", *(f'"Electric, usage",10/26/2025,{time[1:]} AM,?,{n}.5' for n, time in enumerate(QUARTERS))],
                   ["--join-time=ts=date,start time", "--leave-out=type,end time"]),
    "bare.csv": ([f"{time},x,{n}.5,2025-10-26" for n, time in enumerate(QUARTERS)], ["--columns=clock,junk,kwh,day", "--join-time=ts=day,clock", "--leave-out=junk"]),
    "lines.ndjson": ([json.dumps({"day": "26/10/2025", "clock": time, "kwh": n + 0.5, "raw": {}}).replace("/", "\\/") for n, time in enumerate(QUARTERS)],
                     ["--join-time=ts=day,clock", "--leave-out=raw"]),
}


@case
def _():
    with Cluster(1) as c:
        def load(table, file, *flags):
            return tool(c, "load", table, file, "--zone=Europe/Brussels", *flags)

        for nth, (name, (lines, flags)) in enumerate(EXPORTS.items()):
            c.sql(f"CREATE TABLE declared{nth} (ts TIMESTAMP PRIMARY KEY, kwh DECIMAL(9,3)) WITH (time_column = 'ts')")
            for table in [f"declared{nth}", f"guessed{nth}"] * 2:
                code, said = load(table, write(c, name, *lines), "--create", *flags)
                demand(code == 0, f"{name} into {table}: {said[-300:]}")
                rows = c.rows(f"SELECT ts, kwh::DECIMAL(9,3)::TEXT FROM {table} ORDER BY 1")
                demand(rows == RIGHT and len(c.sql(f"SELECT * FROM {table}")["columns"]) == 2, f"{name} into {table} gives {rows}")

        c.sql("CREATE TABLE t (ts TIMESTAMP, kwh INT)")
        for row, flags, cause in [("2025-01-01,,1", ["--join-time=ts=day,clock"], 'line 2: column "ts": the date "2025-01-01" has no time'),
                                  ("2025-01-01 00:00:00,13:00,1", ["--join-time=ts=day,clock"], "does not fit"),
                                  ("2025-01-01,13:00,1", ["--join-time=ts=day,clok"], 'no column "clok"'),
                                  ("2025-01-01,13:00,1", [], "--join-time")]:
            code, said = load("t", write(c, "bad.csv", "day,clock,kwh", row), *flags)
            demand(code == 1 and cause in said, f"{row} with {flags}: {said[-300:]}")
        pyarrow.parquet.write_table(pyarrow.table({"raw": [[1]], "kwh": [7]}), c.folder / "nested.parquet")
        for file, flag in (c.folder / "nested.parquet", "--leave-out=raw"), (write(c, "ends.csv", "day,clock,kwh", "2025-01-01,24:00,8", "N/A,,9"), "--join-time=ts=day,clock"):
            code, said = load("t", file, flag)
            demand(code == 0, said[-300:])
        demand(c.rows("SELECT * FROM t ORDER BY kwh") == [[None, 7], ["2025-01-01T23:00:00Z", 8], [None, 9]], "a refused row was saved, or a good one misread")
