"""A gateway removes PyIceberg's cookies and both headers that name it. A handle then gets rows that came after it was loaded.

--control lets the cookies pass.
"""
# Fixed.

import re

from kit import relayed
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import BadRequestError
from rig import CONTROL, run

REMOVED = re.compile(rb"(?im)^(%s):.*\r\n" % (b"user-agent|x-client-version" if CONTROL else b"cookie|user-agent|x-client-version"))


def case(site):
    node = site.node()
    node.create("t", {"id": "long"})
    node.write("t", {"id": [1]})
    uri = relayed(node, lambda data: [REMOVED.sub(b"", data)]) + "/iceberg"
    table = load_catalog("tidemark", type="rest", uri=uri).load_table("default.t")
    node.write("t", {"id": [2]})
    try:
        scan = table.scan().to_arrow()
    except BadRequestError as refusal:
        assert not CONTROL and "snapshot_id" in str(refusal), refusal
        scan = table.scan(snapshot_id=table.current_snapshot().snapshot_id).to_arrow()
    got = scan["id"].to_pylist()
    return got == [1], f"expected the id 1, got {got}"


run(case)
