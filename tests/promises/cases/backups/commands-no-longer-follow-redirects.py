"""The commands reach a gateway through a proxy that redirects with a 308, or that wants a name without a password, as
those of release 0.6 do. CONTROL=1 names the gateway itself."""
import http.server

from _backups import CONTROL, serve, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        gateway, logins = f"http://{c.nodes['n0']['http']}", []

        class Moved(http.server.BaseHTTPRequestHandler):
            def redirect(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                logins.append(self.headers.get("Authorization"))
                self.send_response(308)
                self.send_header("Location", gateway + self.path)
                self.send_header("Content-Length", 0)
                self.end_headers()

            do_GET = do_POST = redirect

        code, said = tool(c, "sql", "-c", "SELECT 1", url=gateway if CONTROL else serve(Moved).replace("//", "//key@"))
        demand(code == 0, said)
        demand(all(logins), "the name in the URL is not sent")
