#!/usr/bin/env python3
"""`unerased` finds nothing while the log still holds the deleted row's indexed value.

The operator purges the files, and leaves cleanup to the background. With --control he also runs `clean --purge`.
"""
import time

from opskit import CONTROL, readable_bytes, run, wait_for


def case(site):
    node = site.node("node", heap=512).start()
    node.create("people", "id", {"retain_seconds": 2}, id="long", email="string")
    node.index("people", "email", "email")
    node.write("people", [{"id": 1, "email": "ZZSECRET@example.com"}])
    node.write("people", [{"id": 2, "email": "other@example.com"}])
    node.write("people", [{"id": 1}], "deletes")
    node.post("people", "compact", {"purge": True})
    if CONTROL:
        node.post("people", "clean", {"purge": True, "retain_seconds": 0})
    try:
        wait_for("cleanup", lambda: not node.get("people", "unerased")["left"], 40)
    except TimeoutError:
        pass
    said = node.cli("unerased", "people")[1]
    held = [str(f.relative_to(site.store)) for f in site.store.rglob("*") if f.is_file() and b"ZZSECRET" in readable_bytes(f.read_bytes())]
    return not held or "log" in said, f"`unerased` says {said!r}; the value is in {held}"


run(case)
