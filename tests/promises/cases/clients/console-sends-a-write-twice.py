"""P35, P36: a write that is run once in the console counts once, also if the connection breaks as its answer comes."""
# Nightly: it needs a browser.
import socket
import threading

from _console import CONTROL, Console
from lab import Cluster, case, demand


def proxy(gateway):
    """The address of a TCP proxy, which breaks one connection: that of the first `UPDATE`, when its answer comes."""
    door, broken = socket.create_server(("127.0.0.1", 0)), [True] * CONTROL

    def carry(source, sink, seen, is_reply):
        with source:
            while data := source.recv(1 << 16):
                seen += [True] * (b"UPDATE accounts" in data and not is_reply)
                if is_reply and seen and not broken:
                    broken.append(True)
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            client, seen = door.accept()[0], []
            server = socket.create_connection(gateway.rsplit(":", 1))
            for way in (client, server, seen, False), (server, client, seen, True):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.excepthook = lambda _: None
    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{door.getsockname()[1]}"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE accounts AS SELECT 0 AS owed")
        with Console(c, proxy(c.nodes["n0"]["http"])) as page:
            page.run("SELECT * FROM accounts")
            shown = page.run("UPDATE accounts SET owed = owed + 100")
        [[owed]] = c.rows("SELECT owed FROM accounts")
        demand(owed == 100, f"one UPDATE by 100 has added {owed}, and the console shows: {shown}")
