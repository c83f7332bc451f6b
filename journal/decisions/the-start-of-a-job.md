# The start of a job

**The problem.** Making a table and planning two indexes took 81 requests in turn, or 163 for a followed table. At S3's delay that was a third of a small job. The budget is 25, from the user's call to the backfill's first task.

**The roofline.** A followed table of upserts needs the name and the catalog side by side (2), the log's beginning (4), the manifest list, the manifests, the footers and the deleted keys (4), and one slot (2): 12 turns. An import needs about 10.
At 240,000 files the footers take 7.3 s at 5,500 reads a second on each of six prefixes, and 44 s if they are read one prefix at a time.

## What each change gained

`StartBudgetTest` counts turns on a simulated self-hosted store, with 12 files and two indexes. The first row is already after the first change, which the test needs. It leaves out HTTP, whose routes add no request before the first task.

| After | Imported | Followed |
| --- | ---: | ---: |
| Both indexes in the request, and in one record | 56 | 87 |
| The name's checks side by side, and the maker as the first sequencer (a) | 28 | 58 |
| The look at the source beside the name's checks | 28 | 56 |
| Names by term in the log, and deletes as a tail (b) | 20 | 41 |
| One slot for a follower's first records, keys copied beside the footers, no third look | 20 | 24 |
| No check that a new random id is unused; earlier tries listed beside the first slot | **19** | **22** |

(a) By the traces, the checks fell from nine turns to three, and the takeover was the rest. (b) Those have their own entries. I measured the two together.

AWS's path takes 19 and 21. A name that has had twenty tables takes 22 and 25. It took 36 and 64 at the third row, by when the last table's objects were no longer deleted first and its sixteen entries no longer read in turn.
On a folder a worker reads four manifests at a time, since nothing waits there but a core. With 24 manifests that made 24 turns, or 29 for a used name, so the test gives a folder's source two.

## Several indexes

| Option | Verdict |
| --- | --- |
| Several `IndexPlanned` in one slot | Not built. Each is decided alone, so the second can be refused after the first is recorded, and each has its own instant. |
| One id for all | Not built. Runs, pins and parts know an index by its plan's instant. |
| **One record that takes an instant for each index** | Built. Each keeps an id of its own, and all report the last as `plan_instant`. It needs level 6, and one index alone does not. |

A new table's indexes are planned before it gets its name, so the claim's round trips run beside the backfill. They are checked against the columns before a followed table is taken in, so a typing error costs no take-in.
A source with identifier columns got `tidemark_key` beside the user's own index on them, which was a third build. An index that `follow` is asked for on exactly those columns now takes its place, if it can be a hash index.

## Many files

- **The command listed a new table's folder, and then the server did,** each a page at a time: 480 pages in turn for the customer's table. The command only wanted to know whether it was Iceberg's, which the server now sees for itself.
- **`ParallelListing`** lists 240,000 names in at most 32 turns, with at most an eighth more names and three times the requests. A bucket does not say where its names lie, so it probes a few guesses beside each page.
  I did not build a listing by folders: it needs a new request through every wrapper of the store, leaves six days at 40 turns, and does nothing for one flat folder.
- **Long listings took turns under one lock,** which bounds the heap. A lake of 96 buckets with 2,500 files each took 42 s to its first footer. Listings of under a 256th of the room now run side by side.
- **An import read its footers in the order of their paths.** I first spread them over 14 stretches, to keep the steps that a repeat can reuse small. At full size, on 96 stores, the footers took 39 s with the workers 72% idle. Each slot now has a stretch.
- **A first import recorded four pages a slot,** to spare writers that it cannot have. At full size that took 11 s. It now records 32.
- **A follower read all manifests before the first footer,** in tasks of 20,000 entries. The tasks now follow the slots, and footers begin with the first result.
- **A page's footers were one task,** so at full size 118 tasks ran on 28 of 50 machines, and the last ended after 30 s. With more slots than pages, a page is now read in tasks of 256 files.
  Each queues its page's next one, since tasks in the files' order would read one prefix at a time. Pages are packed side by side, and 32 share a slot.

The last five have not been timed at full size.

## What I left

**The backfill does not begin before the last footer is read.** It could be exact: a staged page has final rows, and its files' ids follow from its number.
But an imported folder has no columns until every footer is read, a plan fixes its files and rows, and pieces would belong to a take-in that a later snapshot can replace.
At full size the first task came after 27 s, before the changes above, and an overlap was estimated to save 20 s of that. Both steps share the prefixes' 33,000 reads a second, so it cannot hide the footers' own 7 s. Time those changes first.

**The plan has a slot of its own,** after the snapshot's. Sharing it would save two turns, and tie the follower to the builds.

**A small import packs its footers twice,** for its columns and for its bindings, which is one turn.

## A wrong guess

I expected the catalog's markers to be the cost, and built [a log in their place](the-catalog-as-one-log.md). They were nine turns of 56. The takeover of a table that was one request old was about 25.
