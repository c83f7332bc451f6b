# Files that mislead a client were served to it when they were too many to copy

**Found by** `caveats/18`, `iceberg/31`, `iceberg/70`, `iceberg/73` and `iceberg/known-07`.

**The cause.** `Substitutes` knew the files, and beyond 256 or 64 MiB [listed them as they were](more-readers-get-copies.md), because a right reader sends the same load.

**The fix.** Such a snapshot's list now has a manifest that does not exist, whose name says what to set. The question was who gets it.

| Client | Gets | Why |
| --- | --- | --- |
| Java with `warehouse=streams`, or before 1.11 | The refusal | It never asks for a plan. An old Trino is among these, and says `plain`. |
| Java from 1.11 with `warehouse=manifests`, and a client that does not name itself | The manifests, and the order to let the server plan | Iceberg's own readers obey, and Trino and DuckDB have other readers. A refusal would close ordinary imports to them. |
| PyIceberg with `plain`, or before 0.11 | The refusal for values in paths, and for any followed table | Its faults depend on a query that we never see. |
| Any reader of manifests, for false bounds | Copies or the refusal, also with `plain` | No reader is right that believes them. |

PyIceberg with `plain` had no guards for NaN and zeros on our own tables either. It now gets the delete file that makes it ignore statistics, for every file that could mislead it. We weighed taking `plain` from it, but that is the one way in which each of its handles plans its own snapshot.

The manifests of added files stay, since Spark's streams open only those and apply no filter. An incremental read with a filter opens the same ones, so its fault stays on the page of clients' faults.

**A wrong guess.** The first message advised `tidemark compact --purge`. That rewrites files with odd values, but not those whose columns are merely in another order.

**Advice that was wrong.** The manual told Polars to set `reader_override="pyiceberg"` for an index, and that loses rows. Polars 1.44 hands its filter to the plan without it: two branches got plans of 10 rows each out of 100. A refusal also sent PyIceberg to `plain` for values in paths, and no longer does.

**The tests** are in `ManifestReadersTest`, `test_import.py` and `test_followed.py`.
