"""Runs a one-file Java program against the checkout's client jars. Run from a checkout's root."""

import subprocess
from pathlib import Path

import pyarrow as pa
from opskit import ROOT, Node, Site

HEAD = "".join(f"import {p}.*;" for p in "io.tidemark.client io.tidemark.core io.tidemark.store java.util java.net java.io java.time java.util.function".split()) + """
class Sig { static void send(String s, String pid) throws Exception { new ProcessBuilder("bash", "-c", "kill -" + s + " " + pid).start().waitFor(); } }
"""


def java(site: Site, name: str, source: str, *args: object, home: Path = ROOT) -> str:
    """Returns the program's last line."""
    imports, helper = HEAD.split("\n", 1)
    file = site.folder / f"{name}.java"
    file.write_text(imports + source + helper)
    done = subprocess.run(["java", "-Xmx1g", "-cp", f"{home}/cli/target/lib/*", file, *map(str, args)], text=True, capture_output=True, timeout=240)
    if done.returncode:
        raise RuntimeError(done.stderr[-2000:])
    return done.stdout.strip().splitlines()[-1]


def big_table(node: Node) -> None:
    """40 MB as JSON, which is more than the sockets' buffers hold."""
    node.create("t", id="long", v="string")
    for part in range(2):
        node.write("t", pa.table({"id": range(part * 20000, part * 20000 + 20000), "v": ["x" * 1000] * 20000}))
