"""Puts to MinIO that stall in their bodies."""

import re
import threading


class Stalls:
    """A relay for `Minio.through`. The next put of a name that matches each of `names`, in turn, stops for good some bytes before its end."""

    def __init__(self, short_by=200):
        self.names, self.short_by, self.at_each = [], short_by, lambda: None

    def __call__(self, data):
        if self.names and re.match(rb"PUT \S*" + self.names[0].encode(), data):
            self.names.pop(0)
            self.at_each()
            yield data[: max(len(data) - self.short_by, data.index(b"\r\n\r\n") + 4)]
            threading.Event().wait()
        yield data


def fill(node, table="t"):
    node.create(table, {"id": "long"})
    for number in range(5):
        node.write(table, {"id": [number]})
