# One planner for own and followed tables

**The problem.** Choosing files was typed on Iceberg's `Expression` and private to the catalog, so no connector could use it. Own and followed tables each had their own paging, tokens and rendering, and every guard was wired in twice.
The guard for old handles was about to be the next.

**The design.** `engine.plan.Planner` takes a table at an instant and a `Filter`, and gives a `Plan`, which its caller takes as files, positions or copies of rows. `Filters` translates Iceberg's expression.
`ScanPlanner` pages and renders whatever a `ScanSource` gives it.

| Choice | Why |
| --- | --- |
| A filter has no negation, and need only hold wherever the caller's does | Engines differ on NaN, null and the order of UUIDs. Each translator widens for its own engine, and the planner knows none. |
| A `Plan` is a value that can be narrowed, and not one call with one result | A followed table meets the index twice: first to thin the source's list of files as it streams by, and then among the files that are left, where a common value may be rare. |
| The planner takes an instant | `SourceView.instantOf` turns a snapshot into one. Taking the server would be a cycle of packages, since cleanup knows the objects of plans. |
| One rule splits a plan, but tokens differ | An own table's token lists file ids, since planning again for each 512 files would be 470 plans of 240,000 files. A followed snapshot may have no instant and so no ids, and its token is a share of paths. |

**What changed for clients.** A plan of more than a page now begins with tokens alone for own tables too, which costs one more round trip. The filter's bytes on a page of a followed table are 2 MiB, as for an own one, and were 4.

**Not done.** A followed table's plan still makes a map of all its paths, to know which files the index has seen. That needs files by location in `FileSet`. The search for `-0.0` and the check of values in paths still have one form for each kind of table, since
one has bindings and the other only the source's manifests.
