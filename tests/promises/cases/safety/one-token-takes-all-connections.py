"""P46, X40: a token that may read no table must not be able to stop a gateway's saving."""
# Nightly: it takes longer than a few seconds.
import resource
import socket
from concurrent.futures import ThreadPoolExecutor

from _safety import CONTROL, token
from lab import Cluster, case, demand


@case
def _():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 9000, "this needs 9,000 open files"
    with Cluster(1, "--secure", threads=4) as c:
        c.sql("CREATE TABLE t (x INT)")
        request = f"GET /v1/tables HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token(c, 'partner', ['read'], ['other'])}\r\n\r\n"
        host, port = c.nodes["n0"]["http"].rsplit(":", 1)

        def idle(_):
            try:
                plain = socket.create_connection((host, int(port)), 10, ("127.0.0.9", 0))
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection = c.tls.wrap_socket(plain, server_hostname=host)
                connection.sendall(request.encode())
                return connection.recv(4096) and connection
            except OSError:
                return None

        held = [it for it in ThreadPoolExecutor(16).map(idle, range(100 if CONTROL else 8100)) if it]
        # Connections that open together would take the last places from each other.
        held += filter(None, map(idle, range(0 if CONTROL else 200)))
        status, reply = c.call("PUT", "/v1/tables/t/batches/p/1", "x\n1\n", content_type="text/csv", timeout=10)
        demand(status == 200, f"beside {len(held)} idle connections of one limited token, a batch got {status} {reply}")
        status, reply = c.call("POST", "/v1/tokens/partner/revoke", timeout=10)
        demand(status == 200, f"beside {len(held)} idle connections of one limited token, its revocation got {status} {reply}")
