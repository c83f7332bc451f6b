"""A server is killed between the commit of a CREATE TABLE AS and its naming. Those rows stay while no table has the name.

The script ages the creation's entry by a day. --control kills the server before the commit.
--rerun makes a table of the name, which passes too.
"""

import sys
import threading

import pyarrow as pa
from opskit import CONTROL, readable_bytes, run, wait_for
from pyiceberg.catalog import load_catalog

PERSON = "Wilhelmina-Qzxvk-7731@example.org"
ROWS = pa.table({"id": [1, 2], "email": [PERSON, "b@example.org"]})
TRIES = 5


def commit(creation):
    try:
        creation.commit_transaction()
    except Exception as error:
        print(f"The commit failed: {type(error).__name__}")


def kill_in_creation(site, node, name):
    """Returns the creation's id."""
    creation = load_catalog("t", type="rest", uri=node.url + "/iceberg").create_table_transaction(f"default.{name}", ROWS.schema)
    creation.append(ROWS)
    table = creation.table_metadata.table_uuid.hex
    client = threading.Thread(target=commit, args=(creation,))
    if not CONTROL:
        client.start()
        # The first two slots hold the creation and the fence.
        while client.is_alive() and not (site.store / "log" / table / "slots" / f"{3:016}").exists():
            pass
    node.kill()
    if not CONTROL:
        client.join()
    return table


def case(site):
    node = site.node("node")
    for name in (f"people{number}" for number in range(TRIES)):
        table = kill_in_creation(site, node.start(), name)
        if not list(site.store.glob(f"catalog/{name}/*")):
            break
    else:
        raise RuntimeError("Every kill came too late")
    staged = site.store / "catalog/@staged"
    (staged / f"{table}@0@{name}").rename(staged / f"{table}@86400@{name}")
    # This entry has no files, and its removal shows that a round has run.
    marker = staged / f"{'0' * 32}@86400@"
    marker.touch()
    node.start()
    if "--rerun" in sys.argv:
        node.create(name, id="long")
    wait_for("a round of cleanup", lambda: not marker.exists(), 400)

    def holders():
        return [file.name for file in site.store.glob(f"incoming/{table}/**/*.parquet") if PERSON.encode() in readable_bytes(file.read_bytes())]

    try:
        wait_for("the deletion", lambda: not list(site.store.glob(f"incoming/{table}/**/*.parquet")), 30)
    except TimeoutError:
        pass
    return not holders(), f"Expected the rows gone; they are in {holders()}"


run(case)
