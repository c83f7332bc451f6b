"""0.3.0 took in a row that is not UTF-8, and the row was deleted. Scans work, but export fails on that deleted row.

The control's row is valid.
"""
import rig
from rig import *


def case():
    rig.TIDEMARK = Path(os.environ["TIDEMARK_RELEASES"], "cea0cacc") / "bin/tidemark"
    with Cluster() as cluster:
        names = pa.array([b"ok", b"cafe" if CONTROL else b"caf\xe9"]).view(pa.string())
        put(cluster.lake / "t/a.parquet", pa.table({"id": [1, 2], "name": names}), write_statistics=False)
        cluster.must("import", "t", cluster.lake / "t", "--key=id")
        cluster.must("delete", "t", "--key=2")
        cluster.launch("cluster", "down", f"--dir={cluster.home}")
        rig.TIDEMARK = TIDEMARK
        cluster.__enter__()
        rows = cluster.rows("t")
        done = cluster.cli("export", "t", cluster.folder / "export")
        return done.returncode != 0, f"A scan gives {rows}. Export exits with {done.returncode}. " + (done.stderr.splitlines()[-1] if done.returncode else "")


finish(case)
