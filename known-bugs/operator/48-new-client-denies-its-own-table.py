"""A 0.3.0 server's reply to `table create` is lost, and the command says that the table already exists.

--control loses no reply.
"""

import http.server
import subprocess
import threading

import requests
from opskit import CONTROL, ROOT, run


def case(site):
    node = site.node("node", home=site.release("cea0cacc")).start()
    losses = [] if CONTROL else [True]

    class Proxy(http.server.BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {name: value for name, value in self.headers.items() if name != "Host"}
            reply = requests.request(self.command, node.url + self.path, data=body, headers=headers, timeout=60)
            if self.command == "POST" and losses and losses.pop():
                return self.send_error(504)
            self.send_response(reply.status_code)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(reply.content)

        do_GET = do_POST = relay

        def log_message(self, *_):
            pass

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    done = subprocess.run([ROOT / "bin/tidemark", "table", "create", "t", "id:long", f"--server=http://127.0.0.1:{proxy.server_port}"],
                          text=True, capture_output=True, timeout=120)
    assert node.call("GET", "/v1/tables")["tables"] == ["t"], done.stderr
    return done.returncode == 0, f"Expected success, as it made the table; got {done.returncode}: {(done.stdout + done.stderr).strip()}"


run(case)
