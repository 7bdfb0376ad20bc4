"""No format of a batch takes more than three times the CPU of the quickest, whatever its size and its source's types.
One node takes the same readings over HTTP, and its CPU is counted until each is acknowledged."""
import io
import os
import pathlib

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from lab import Cluster, case, demand

SIZES = {50: 600, 2_000: 100, 200_000: 3}
ARROW, PARQUET = "application/vnd.apache.arrow.stream", "application/vnd.apache.parquet"
COLUMNS = "meter_id BIGINT NOT NULL, district TEXT NOT NULL, feeder INT, tariff TEXT, ts TIMESTAMP NOT NULL, kwh DECIMAL(12,3), voltage DOUBLE PRECISION"


def readings(rows: int) -> pa.Table:
    """With the table's own types. Each reading has a time of its own, and one meter in fifty has no feeder."""
    chance = np.random.default_rng()
    return pa.table({
        "meter_id": chance.integers(1, 40_000_000, rows),
        "district": pa.array(["district-7"] * rows),
        "feeder": pa.array(chance.integers(0, 50, rows), pa.int32(), mask=chance.random(rows) < 0.02),
        "tariff": pa.array(chance.choice(["flat", "night", "peak", "ev", "heat"], rows).tolist()),
        "ts": pa.array(1_767_225_600_000 + chance.integers(0, 900_000, rows), pa.timestamp("ms")).cast(pa.timestamp("us")),
        "kwh": pa.array(np.char.mod("%.3f", chance.lognormal(-1, 1, rows)).tolist()).cast(pa.decimal128(12, 3)),
        "voltage": chance.normal(230, 3, rows).round(1),
    })


def as_data_frame(rows: pa.Table) -> pa.Table:
    """With the types that pandas would give them."""
    types = {"district": pa.large_string(), "feeder": pa.float64(), "tariff": pa.large_string(), "ts": pa.timestamp("ns"), "kwh": pa.float64()}
    return pa.table({name: rows[name].cast(types.get(name, rows[name].type)) for name in rows.column_names})


def written(write, rows: pa.Table) -> bytes:
    write(rows, sink := io.BytesIO())
    return sink.getvalue()


def write_arrow(rows: pa.Table, sink: io.BytesIO) -> None:
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)


def ndjson(rows: pa.Table) -> bytes:
    def spelled(value: object) -> str:
        return "null" if value is None else f'"{value}"' if isinstance(value, str) or hasattr(value, "year") else str(value)
    return "".join("{" + ",".join(f'"{name}":{spelled(value)}' for name, value in row.items()) + "}\n" for row in rows.to_pylist()).encode()


def bodies(rows: pa.Table) -> dict[str, tuple[str, bytes]]:
    return {
        "CSV": ("text/csv", written(pa.csv.write_csv, rows)),
        "NDJSON": ("application/x-ndjson", ndjson(rows)),
        "Arrow": (ARROW, written(write_arrow, rows)),
        "Arrow of a data frame": (ARROW, written(write_arrow, as_data_frame(rows))),
        "Parquet": (PARQUET, written(pa.parquet.write_table, rows)),
        "Parquet of a data frame": (PARQUET, written(pa.parquet.write_table, as_data_frame(rows))),
    }


def foreground_ns(pid: int) -> dict[str, int]:
    """The CPU time of each thread, but for those that flush and compact."""
    threads = [it for it in pathlib.Path(f"/proc/{pid}/task").iterdir() if os.getpriority(os.PRIO_PROCESS, int(it.name)) <= 0]
    return {it.name: int((it / "schedstat").read_text().split()[0]) for it in threads}


@case
def _() -> None:
    with Cluster(1) as cluster:
        pid, connection, worst = cluster.nodes["n0"]["pid"], cluster.connection("n0", 60), 0.0
        for rows, batches in SIZES.items():
            best: dict[str, float] = {}
            for name, (content_type, body) in [*bodies(readings(rows)).items()] * 3:
                cluster.sql(f"CREATE TABLE t ({COLUMNS}) WITH (time_column = 'ts', cluster_by = 'district')")
                before = foreground_ns(pid)
                for seq in range(batches):
                    connection.request("PUT", f"/v1/tables/t/batches/p/{seq}", body, {"Content-Type": content_type})
                    reply = connection.getresponse()
                    demand((reply.read(), reply.status)[1] == 200, f"{name} was refused")
                each_ns = sum(ns - before.get(thread, 0) for thread, ns in foreground_ns(pid).items()) / batches / rows
                best[name] = min(best.get(name, each_ns), each_ns)
                cluster.sql("DROP TABLE t")
            print(f"{rows:>7} rows, ns a row: " + ", ".join(f"{name} {ns:.0f}" for name, ns in best.items()))
            worst = max(worst, max(best.values()) / min(best.values()))
        demand(worst <= 3, f"one format takes {worst:.1f} times the CPU of another")
