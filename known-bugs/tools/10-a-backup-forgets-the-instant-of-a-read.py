"""A read of a followed table names a snapshot, which is recorded only after a restart. The cluster goes on answering at that instant.

A trial of its backup says that it has expired. The control leaves out the restart.
"""
# Fixed.

import shutil

import pyarrow as pa
from kit import back_up, start, time, trial, tried
from pyiceberg.catalog.sql import SqlCatalog
from rig import CONTROL, run


def append(site, source, version):
    source.append(pa.table({"id": [version]}))
    folder = site.lake / "n/t/metadata"
    shutil.copy(source.metadata_location.removeprefix("file://"), folder / "next")
    (folder / "next").rename(folder / f"v{version}.metadata.json")
    (folder / "version-hint.text").write_text(str(version))


def case(site):
    catalog = SqlCatalog("c", uri=f"sqlite:///{site.folder}/c.db", warehouse=site.lake.as_uri())
    catalog.create_namespace("n")
    source = catalog.create_table("n.t", pa.schema([("id", pa.int64())]), location=(site.lake / "n/t").as_uri())
    append(site, source, 1)
    node, place = start(site), site.folder / "backups/b"
    node.cli("follow", "t", "lake.n.t", "--index=id")
    append(site, source, 2)
    instant = node.insist("POST", "/v1/tables/t/indexes/id/lookup", {"equals": 2})["instant"]
    if not CONTROL:
        node.kill()
        node.start()
    time.sleep(3)

    def rows(server):
        return tried(lambda: len(server.insist("GET", f"/v1/tables/t/rows?at={instant}")["rows"]))

    if (live := rows(node)) != 2:
        raise RuntimeError(f"The cluster itself gives {live}")
    back_up(node, place)
    node.stop()
    restored = rows(trial(site, place))
    return restored == 2, f"expected 2 rows at instant {instant}, as the cluster gave. A trial gives {restored}"


run(case)
