"""Stands before a server, and spoils the replies that a test names."""

import http.server
import threading

import urllib3


class Exchange(http.server.BaseHTTPRequestHandler):
    def relay(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command != "GET" and self.server.faults:
            self.server.faults.pop(0)(self)
        else:
            self.answer(self.forward())

    do_GET = do_POST = do_DELETE = relay

    def forward(self):
        return urllib3.request(self.command, self.server.target + self.path, body=self.body, headers=dict(self.headers))

    def answer(self, reply, keep=None):
        """With HTTP/1.0 and no length, so that nothing but the content shows a cut."""
        self.send_response(reply.status)
        for name, value in reply.headers.items():
            if name.startswith("Tidemark-"):
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(reply.data[:keep])

    def log_message(self, *_):
        pass


class Proxy(http.server.ThreadingHTTPServer):
    """Each fault handles one request that is not a GET."""

    def __init__(self, target, faults):
        super().__init__(("127.0.0.1", 0), Exchange)
        self.target, self.faults = target, list(faults)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
