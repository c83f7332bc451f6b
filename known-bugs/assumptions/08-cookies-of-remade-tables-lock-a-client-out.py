"""A nightly PyIceberg job drops and makes again each of 100 tables.

From its second night on, each drop and each creation is answered with a cookie of its own, which lasts a minute and is sent with every
request in the namespace. After about 60 tables they outgrow the 8 KiB of headers that the server takes, Jetty's default. Then all the
session's loads, commits, drops and creations there get 413 until the cookies have expired.
--control: the job makes a new client for each table.
"""

import pyarrow as pa
from pyiceberg.catalog.rest import RestCatalog

from rig import CONTROL, run

TABLES = [f"default.daily_parcels_of_depot_{number:03d}" for number in range(100)]
SCHEMA = pa.schema({"id": pa.int64()})


def case(site):
    node = site.node()

    def connect():
        return RestCatalog("tidemark", uri=node.url + "/iceberg")

    for name in TABLES:
        catalog = connect()
        catalog.create_table(name, SCHEMA)
        catalog.drop_table(name)
        catalog.create_table(name, SCHEMA)
    catalog, done = connect(), 0
    try:
        for name in TABLES:
            catalog = connect() if CONTROL else catalog
            catalog.drop_table(name)
            catalog.create_table(name, SCHEMA)
            done += 1
    except Exception as error:
        return False, f"expected {len(TABLES)} tables made again, got {done} and then {error!r}"
    return True, f"expected {len(TABLES)} tables made again, got {done}"


run(case)
