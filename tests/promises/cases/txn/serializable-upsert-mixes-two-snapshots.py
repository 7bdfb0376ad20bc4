"""Under SERIALIZABLE, writes commit only if every table that was read is unchanged (docs/clients.md).

A rival adds a key and raises a rate in one transaction. The upsert must not see the key beside the former rate.
CONTROL=1 has so few keys that the upsert begins again, and is not redone key by key.
"""
import struct
import time

from lab import Cluster, case, demand
from _pg import CONTROL, Wire, error_of

UPSERT = f"""INSERT INTO t SELECT k, 1 FROM generate_series(1, {10 if CONTROL else 2000}) g (k)
    ON CONFLICT (k) DO UPDATE SET n = t.n + (SELECT max(rate) FROM rates)"""


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT)")
        c.sql("CREATE TABLE rates AS SELECT 1 AS rate")
        wire = Wire(c)
        wire.query(b"SET default_transaction_isolation = 'serializable'")
        # The pause before the Sync stands in for a long statement.
        messages = [(b"P", f"\0{UPSERT}\0".encode() + bytes(2)), (b"B", bytes(8)), (b"E", bytes(5)), (b"H", b"")]
        wire.socket.sendall(b"".join(kind + struct.pack("!i", len(body) + 4) + body for kind, body in messages))
        time.sleep(1.5)
        c.pg().execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES (5, 100); UPDATE rates SET rate = 2; COMMIT")
        error = error_of(wire.send((b"S", b"")))
        [[n]] = c.rows("SELECT n FROM t WHERE k = 5")
        demand(n == (100 if error else 102), f"both have committed and the key has {n}, which no serial order gives")
