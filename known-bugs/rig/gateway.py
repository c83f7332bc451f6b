"""A gateway that a script puts before a store, and that sees whole requests."""

import http.client
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

Reply = tuple[int, dict[str, str], bytes]


def serve(answer: Callable[[BaseHTTPRequestHandler, bytes], Reply]) -> int:
    """Serves on loopback, and returns the port. `answer` gets the request and its body, and gives a status, headers and a body."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle_any(self) -> None:
            status, headers, body = answer(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.send_response_only(status)
            for name, value in {"Content-Length": len(body), **headers}.items():
                self.send_header(name, str(value))
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_any

        def log_message(self, *_: object) -> None:
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

        def handle_error(self, *_: object) -> None:
            pass

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


def forward(port: int, request: BaseHTTPRequestHandler, body: bytes) -> Reply:
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    link.request(request.command, request.path, body or None, {k: v for k, v in request.headers.items() if k.lower() != "expect"})
    reply = link.getresponse()
    content = reply.read()
    link.close()
    return reply.status, {k: v for k, v in reply.getheaders() if k.lower() not in ("transfer-encoding", "connection")}, content
