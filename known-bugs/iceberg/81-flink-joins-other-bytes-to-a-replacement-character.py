"""Flink's lookup join on two keys gives a row whose unindexed key is not UTF-8 to a valid key that has U+FFFD in that place.

--control has the index on both keys.
"""

import re
import subprocess

import pyarrow as pa

from rig import CONTROL, run
from rig.nodes import ROOT


def case(site):
    node = site.node()
    node.create("t", {"id": "long", "name": "string", "n": "long"})
    names = pa.array([b"M\xfcller", b"M\xf6ller", "M\ufffdller".encode()]).view(pa.string())
    node.write("t", {"id": [1, 1, 1], "name": names, "n": [1, 2, 3]})
    node.index("t", "i", *(["id", "name"] if CONTROL else ["id"]))
    jars = (ROOT / ".tools/flink.classpath").read_text().strip() + f":{ROOT}/connectors/flink/target/tidemark-flink.jar"
    job = site.spawn([ROOT / "interop/flink/run"], site.folder / "flink.log", {"ENGINE_CLASSPATH": jars},
                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    said = job.communicate(
        f"CREATE TABLE t (id BIGINT, name STRING, n BIGINT) WITH ('connector'='tidemark', 'uri'='{node.url}', 'table'='t')\n"
        "SELECT n FROM (SELECT *, PROCTIME() pt FROM (VALUES (CAST(1 AS BIGINT), CAST('M\ufffdller' AS STRING)), (2, 'x')) v (id, name)) s"
        " JOIN t FOR SYSTEM_TIME AS OF s.pt ON t.id = s.id AND t.name = s.name\n")[0]
    refused = "not UTF-8" in said
    assert refused or job.returncode == 0, said[-2000:]
    got = re.findall(r"\+I\[(\d+)]", said)
    return got == ["3"] or refused, f"expected only the row 3 or a refusal, got {got}"


run(case)
