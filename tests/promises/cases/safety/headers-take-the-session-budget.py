"""P51: sessions that have sent five bytes each must not have another client's COPY ended."""
import struct
import time

import psycopg
from _safety import CONTROL, Wire
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT, s TEXT)")
        silent = [(Wire(c), claimed) for claimed in [2_000_000] * 36 + [500_000] * 6 + [100_000] * 10]
        for session, claimed in silent:
            session.socket.sendall(b"Q" + struct.pack("!I", 100 if CONTROL else claimed))
            time.sleep(0.05)
        try:
            with c.pg() as other, other.cursor().copy("COPY t FROM STDIN") as copy:
                copy.write(b"1\ta\n" * 200_000)
        except psycopg.OperationalError as error:
            demand(False, f"beside {len(silent)} sessions that sent only a message's header, a COPY of 800 KB got: {str(error).splitlines()[0]}")
        demand(c.rows("SELECT count(*) FROM t") == [[200_000]], "the count is wrong")
