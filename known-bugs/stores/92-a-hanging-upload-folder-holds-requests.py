"""The folder of an upload store hangs, as on a lost mount, and a scan that has reached it gets no answer.

Pipes in the place of its files stand in for that. With --control they are only gone.
"""

import os

from rig import CONTROL, run


def case(site):
    uploads = site.folder / "uploads"
    node = site.node(f"--upload-store={uploads}", role="server")
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    node.stop()
    node.start().insist("GET", "/v1/tables/t")
    for file in [path for path in uploads.rglob("*") if path.is_file()]:
        file.unlink()
        if not CONTROL:
            os.mkfifo(file)
    got = node.status("GET", "/v1/tables/t/rows", timeout=30)
    return got == 503, f"expected 503 after about 10 s, got {got}"


run(case)
