# The catalog as one log: built, and not taken

**The problem.** A design review counted nineteen kinds of name under `catalog/@`, and 1,975 lines that reconcile creations, drops and late requests.
It proposed one more log with `decide` and `apply` and a generation for each name, and expected 900 lines to go.

**The outcome.** I built it as commit `72a6f6d9`. It has 642 lines more than the markers, and would have 18 more once release 0.5.0 can no longer be met.
It cannot be exact beside a server of 0.5.0 that was cut off. So the markers stay, and their slow paths were made quicker: see [the start of a job](the-start-of-a-job.md).

## What the markers promise

I wrote these down first. Each still has its marker and its test.

| Property | Marker | Test or mutation |
| --- | --- | --- |
| One table fills a generation, so a late creation fills none | `catalog/NAME/G` | `ServerTest` |
| All copies of a tagged request make one table, even after its drop | The id's ending, `@older` | `RepeatedRequestsTest` |
| Listing names opens no table, and a table that can be read is listed | `@tables` | `NamesTest`, `ManyTablesTest` |
| A lost entry is damage and frees no name, even if all of `catalog/` is lost | `witness/@names` | `name-witnessed`, `lost-catalog-entry`, `drop-needs-entry` |
| No instant of a dropped table is used again | `witness/@dropped` | `drop-witnessed` |
| A late copy of a drop that found nothing takes no later table | `@missed` | `RepeatedRequestsTest`, `KeptDropsTest` |
| The rows of a doubtful drop stay, by no wall clock | `@kept`, `@kept-for` | `KeptDropTest` |
| A request with no header reaches only what its first copy reached | `@bare` | `RepeatedRequestsTest` |
| A late creation or drop of an index undoes nothing | `@indexes` | `RepeatedRequestsTest` |
| A late commit of files does not enter the next table | `@requests` | `EarlierTablesTest` |
| A table that never got its name is dropped, and can no longer get it | `@staged` | `StagedTablesTest`, `EarlierTablesTest` |

The other kinds are not about names: the wake schedule and its calls, the level, the panel, pings, the reserve, retirements, namespaces, the hints of sources, and the marks of migrations.

## The design

- `NameState` has a name's generation, table, last instant and notes. Eight records have a pure `decide` and `apply`. They replace the markers of all rows above but the last two, apart from `@kept-for`.
- Any server appends. It wins `catalog/@log/~N` by put-if-absent, and then stores a twin under `witness/`. The twin decides, and either stands in for the other. No slot is deleted, so there is no boundary. A state every 128 slots saves reading.
- A fresh read is two listings side by side. Changes that wait on one server share a slot.
- At level 5 the same records are written as markers. The log's first slot ends their time, and its second adopts them. Whoever used the markers looks for the first slot afterwards, and repeats its step in the log if it is there.

## The figures

Turns are from `CatalogCostTest` of that commit, run on both catalogs: three simulated servers, 5,000 tables and a self-hosted store whose listings have no pages. They include the tables' own logs, as those were before each term had its own names.

| | Markers | One log |
| --- | ---: | ---: |
| Lines of the product, against today's | 0 | +642 |
| The same once the 624 lines for 0.5.0 are gone | 0 | +18 |
| 5,000 creations, 96 at once, turns | 875 | 2,066 |
| A new name, turns | 16 | 27 |
| A name that had a table | 42 | 25 |
| A drop | 36 | 19 |
| An unknown name | 4 | 4 |
| A cold server's first table | 15 | 19 |
| One object is lost | That name is `damaged` | Nothing happens |
| An object and its witness are lost | That name | Every name, on a server that starts |
| A put stalls on MinIO (by reading) | That name waits | Every creation and drop waits |

## Why it lost

- **The lines are rules, and not storage.** I had expected the markers to be the bulk. But `docs/http.md` promises what becomes of each request with no header, and each promise needs its note and its check wherever the note is kept.
  Headers cannot carry the generation for clients that send none. What went, 301 lines in three classes and some in others, came back as a log of 248 lines and records of 224.
- **A drop is still two records.** A fresh read asks only the table's own log, in one round trip, so the drop must be there. The catalog follows it, and a visit mends a crash in between, as today.
- **It cannot shut out 0.5.0.** The level rises five minutes after the last old node was heard. One that was only paused or cut off then meets slots that it cannot read in each table's log, and stops. It would never look at a new catalog.
  It could make a table and take commits that nobody else finds. So every claim must still take `catalog/NAME/G` first, and every read must look there, for as long as level 6 lasts.
  Even then that server's other notes are lost, and the rows of a table that it drops with no purge are deleted at once. `CatalogLogTest` shows both.
- **An operator loses a remedy.** Today a table whose log is lost gives up its name when three objects are deleted. A log needs a command for that, which I did not write.

## What I did not build

**A log for each name, in `catalog/NAME/`.** An old server would contend for the same objects and refuse what it cannot read, so it is exact, and damage stays with one name.
But the list of live names, its witness and their mending all stay, and they are most of what one log removes.

## When to look again

Once the least level is 6, the cut-off server is no longer a reason. Renaming a table would be: it changes two names at once, which is one record there and a new protocol here.
The commit still lacks that command, mutations for its own rules, the seven tests that expect `damaged` where it mends, and the ports of the outside scripts that delete an entry.
