"""A cached run costs a scan that reads no text less than a second, though each batch repeats one long text.
CONTROL=1 makes the text short."""
# Nightly: it takes longer than a few seconds.
import os

import pyarrow as pa
import pyarrow.ipc

from lab import Cluster, case, demand


def stream(table):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


@case
def _():
    with Cluster(1, memory_bytes=2 << 30) as c:
        c.sql("CREATE TABLE t (v INT, s TEXT)")
        for seq in range(200):
            text = str(seq).ljust(60 if os.environ.get("CONTROL") else 60_000, "x")
            body = stream(pa.table({"v": pa.array(range(2000), pa.int32()), "s": [text] * 2000}))
            c.insist("PUT", f"/v1/tables/t/batches/p/{seq}", body, content_type="application/vnd.apache.arrow.stream")
        for seq in range(12):
            c.save("t", "trickle", seq, "v\n0\n")
            status, _ = c.ask("SELECT sum(v) FROM t WHERE v > 0", cache=False, timeout_ms=1000)
            demand(status == 200, f"scan {seq} gets a {status} after a second, where the others take milliseconds")
