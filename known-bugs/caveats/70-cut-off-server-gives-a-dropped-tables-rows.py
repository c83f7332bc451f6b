"""A lone server that has lost the store gives a table's rows at an instant that it knows, after a new server has dropped the table.

--control leaves the old server its store.
"""

# Fixed.

import time

from kit import Switch, write
from rig import CONTROL, attempt, run
from rig.s3 import Minio


def case(site):
    def read():
        return attempt(lambda: old.lookup("t", "id", equals=1, at=instant))

    minio = Minio(site)
    link = Switch(minio.port)
    old = site.node(s3=link.variables)
    old.stop()
    door = Switch(int(old.url.rsplit(":", 1)[1]))
    old.command.append(f"--url=http://127.0.0.1:{door.port}")
    old.start().create("t", {"id": "long"})
    old.index("t", "id", "id")
    instant = write(old, "t", {"id": [1]})
    for _ in range(40):
        assert read() == [{"id": 1}]
        time.sleep(0.1)
    door.lead_to(None)
    if not CONTROL:
        link.lead_to(None)
    site.node(s3=minio.direct()).insist("DELETE", "/v1/tables/t")
    time.sleep(3)
    got = read()
    return got != [{"id": 1}], f"expected an error at instant {instant}, got {got}"


run(case)
