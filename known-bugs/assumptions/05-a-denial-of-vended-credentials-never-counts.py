"""A REST catalog vends credentials that may read a table's files but not list them, so S3 answers 403 for a file that is gone.

The source overwrites its rows, expires the old snapshot and deletes its file. Under vended credentials such a denial is never looked
into. So a new index is not built, though the current snapshot is whole, and the old snapshot stays `unavailable` where `expired` is
promised. A gateway before MinIO gives the 403, as GetObject's reference describes it.
--control: the credentials may list, so the file gives 404.
"""

import kit
from rig import CONTROL, run

run(lambda site: kit.build_after_an_expiry(kit.Lake(site, vends=True, may_list=CONTROL)))
