"""Stock Iceberg Java as the writer and the reader of a source."""

import json
from pathlib import Path

from rig import Refused
from rig.engines import java


class Lake:
    """lake.write(table="t", rows=[...]) and so on: see Lake.java. Its tables are `lake.db.*` to the nodes."""

    def __init__(self, node):
        self.log = node.site.folder / "java.log"
        self.shell = java(node, Path(__file__).with_name("Lake.java"), node.site.lake)

    def __getattr__(self, op):
        return lambda table="t", **request: self.ask({"op": op, "table": table, **request})

    def ask(self, request):
        print(json.dumps(request), file=self.shell.stdin, flush=True)
        for line in self.shell.stdout:
            if line.startswith("REPLY "):
                reply = json.loads(line.removeprefix("REPLY "))
                if "error" in reply:
                    raise Refused(reply["error"])
                return reply["result"]
        raise RuntimeError("Iceberg Java has ended: " + self.log.read_text()[-3000:])


def follow(node, table="t", **more):
    return node.insist("POST", "/v1/follows", {"table": table, "catalog": "lake", "source": f"db.{table}", **more})


