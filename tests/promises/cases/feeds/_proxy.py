"""An HTTP proxy before a gateway."""
import http.client
import http.server
import os
import threading

CONTROL = bool(os.environ.get("CONTROL"))


def proxy(c, loses_reply=lambda body: False):
    """The URL of a proxy to n0. As nginx does, it answers with a page of its own if n0 does not. Under CONTROL=1 it hangs up."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def carry(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            try:
                gateway = http.client.HTTPConnection(c.nodes["n0"]["http"], timeout=60)
                gateway.request(self.command, self.path, body, dict(self.headers))
                reply = gateway.getresponse()
                status, data = reply.status, reply.read()
            except (OSError, http.client.HTTPException):
                status = None
            if status is None or loses_reply(body):
                if CONTROL:
                    return
                status, data = 502, b"<html><body><h1>502 Bad Gateway</h1></body></html>"
            self.send_response(status)
            self.send_header("Content-Length", len(data))
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_PUT = do_POST = carry

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
