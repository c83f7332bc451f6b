"""One recorded HTTP call. It never retries, because a hidden retry would hide an unknown outcome."""

import http.client
import itertools
import json
import os
import threading
import urllib.request
from urllib.parse import urlencode, urlsplit

from ..record import NO_REPLY, Call, Json, Recorder, now
from .tables import public_name

JSON_LINES = "application/x-ndjson"

_ROUTES = {
    "stats": ("GET", "/stats"),
    "create_table": ("POST", "/tables"),
    "follow": ("POST", "/follows"),
    "table": ("GET", "/tables/{table}"),
    "drop_table": ("DELETE", "/tables/{table}"),
    "add_column": ("POST", "/tables/{table}/columns"),
    "timeline": ("GET", "/tables/{table}/timeline"),
    "upload": ("POST", "/tables/{table}/parts"),
    "commit": ("POST", "/tables/{table}/commits"),
    "delete": ("POST", "/tables/{table}/deletes"),
    "scan": ("GET", "/tables/{table}/rows"),
    "compact": ("POST", "/tables/{table}/compact"),
    "clean": ("POST", "/tables/{table}/clean"),
    "create_index": ("POST", "/tables/{table}/indexes"),
    "status": ("GET", "/tables/{table}/indexes/{index}"),
    "drop": ("DELETE", "/tables/{table}/indexes/{index}"),
    "abort": ("POST", "/tables/{table}/indexes/{index}/abort"),
    "limit": ("POST", "/tables/{table}/indexes/{index}/limit"),
    "verify": ("POST", "/tables/{table}/indexes/{index}/verify"),
    "lookup": ("POST", "/tables/{table}/indexes/{index}/lookup"),
    "plan": ("POST", "/namespaces/default/tables/{table}{at}/plan"),
}

# The server plans in another dialect for each.
_PLANNERS = ["Apache Iceberg 1.11.0", "PyIceberg 0.11.1", "Another client"]


class Api:
    def __init__(self, recorder: Recorder, columns: list[str]) -> None:
        self._columns = columns
        self.recorder = recorder
        self._thread = threading.local()
        self._planners = itertools.cycle(_PLANNERS)

    def call(self, kind: str, table: str, server: str, request: Json, note: Json, timeout: float) -> Call:
        method, route = _ROUTES[kind]
        path = "/iceberg/v1" if kind == "plan" else "/v1"
        at = f"@{note['at']}" if "at" in note else ""
        path += route.format(table=public_name(table), index=note.get("index"), at=at)
        headers = _authorization() | {"Accept": note.get("accept", "application/json")}
        if "seen" in note:
            headers["Tidemark-Seen"] = note["seen"]
        if "tag" in note:
            headers["Tidemark-Request"] = note["tag"]
        if kind == "plan":
            headers["X-Client-Version"] = next(self._planners)
        body = None
        if kind == "upload":
            path += "?kind=" + request["kind"]
            headers["Content-Type"] = JSON_LINES
            body = "".join(json.dumps(dict(zip(request["columns"], row))) + "\n" for row in request["rows"]).encode()
        elif method == "POST":
            headers["Content-Type"] = "application/json"
            body = json.dumps(request).encode()
        elif request:
            path += "?" + urlencode(request)

        connection = self._connection(server, timeout)
        start = now()
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as failure:
            connection.close()
            status, reply, end = NO_REPLY, {"failure": repr(failure)[:200]}, now()
        else:
            end = now()
            status, reply = response.status, _decode(request, response, content, self._columns)
        return self.recorder.add(Call(kind, table, server, start, end, request, status, reply, note))

    def hang_up(self) -> None:
        """Closes this thread's connections. A server closes idle ones, and the next call on one would get no reply."""
        for connection in vars(self._thread).values():
            connection.close()

    def _connection(self, server: str, timeout: float) -> http.client.HTTPConnection:
        connections: dict[str, http.client.HTTPConnection] = vars(self._thread)
        if server not in connections:
            url = urlsplit(server)
            connect = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
            connections[server] = connect(url.netloc)
        connection = connections[server]
        connection.timeout = timeout
        if connection.sock:
            connection.sock.settimeout(timeout)
        return connection


def peek(url: str) -> Json:
    """An unrecorded look at the cluster. It is empty if there is no good answer within a second."""
    request = urllib.request.Request(url, headers=_authorization())
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=1) as response:
            return dict(json.load(response))
    except (OSError, http.client.HTTPException):
        return {}


def _authorization() -> dict[str, str]:
    token = os.environ.get("TIDEMARK_TOKEN")
    return {"Authorization": f"Bearer {token}"} if token else {}


def _decode(request: Json, response: http.client.HTTPResponse, content: bytes, columns: list[str]) -> Json:
    try:
        if response.getheader("Content-Type", "").startswith(JSON_LINES):
            reply: Json = {"rows": [json.loads(line) for line in content.splitlines()]}
        else:
            reply = json.loads(content)
        if instant := response.getheader("Tidemark-Instant"):
            reply["header_instant"] = int(instant)
            reply.setdefault("instant", int(instant))
        if snapshot := response.getheader("Tidemark-Snapshot"):
            reply["snapshot_id"] = int(snapshot)
        if "file-scan-tasks" in reply:
            files = [task["data-file"] for task in reply["file-scan-tasks"]]
            copied = all("/plans/rows-" in file["file-path"] for file in files)
            return {"copied_rows": sum(file["record-count"] for file in files)} if copied else {}
        if isinstance(reply.get("error"), dict) and "filter" in request:
            return {"error": reply["error"]["type"], "message": reply["error"]["message"]}
        if request.get("addresses") and "rows" in reply:
            # The model knows no addresses, so they need only differ and be of the right number.
            addresses = list(map(json.dumps, reply.pop("rows")))
            reply["count"] = len(addresses)
            if len(set(addresses)) < len(addresses):
                reply["malformed"] = "an address that came twice"
        elif isinstance(reply.get("rows"), list):
            reply["rows"] = [[row.get(name) for name in columns] for row in reply["rows"]]
            reply.pop("columns", None)
        return reply
    except (ValueError, TypeError):
        return {"malformed": content[-300:].decode(errors="replace")}
