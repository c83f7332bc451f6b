# No table runs below level 5

## The problem

Release 0.5.0 could still run at level 3 or 4, beside nodes of 0.4.0 or with `--feature-level`. A search found 96 tests of a level in the main code, and 162 `@Since` marks.
Six of the README's 25 known issues were faults that 0.5.0 had fixed, and that stayed at the lower levels. The simulation always ran at the newest level, so it never saw those branches.

## The decision

A rolling upgrade is owed only from 0.5.0 at level 5. `FeatureLevel.LEAST` is 5, and the new level is 6. Stored data of every release still opens.

- **No node starts beside a server that runs below level 5** (`OlderServers`). Refusing its calls would not do. The new server would take the old one's tables and raise them, with no way back. A worker checks too.
- **A stopped store of any level begins at 5,** and the first server stores that, so that a server of 0.5.0 which comes later begins there too.
- **A node from before 0.5.0 that comes later** gets 503 with the step, and cannot read a table that has been raised.
- **A node of 0.5.0 that comes later with a lower `--feature-level`** counts as one at level 5, which it can read. We did not refuse its calls: a server that cannot ping takes over every table that it is asked for.

### How a node knows that the cluster is below 5

| Option | |
| --- | --- |
| The stored mark `catalog/@level/N` | It never falls. One worker with `--feature-level 4` holds a cluster down under a mark of 5. |
| The header `Tidemark-Level` | It is the newest level that the server reads, so it shows 0.4.0, but not a held 0.5.0. |
| `/v1/nodes` | It probes every server, for up to a second, and a worker that has just gone still holds the level. |
| **The header, and for 0.5.0 its metric of the agreed level** | Chosen. It costs one request to each listed server, and a second one to a server of 0.5.0. |

A copy of a store lists the servers of its original, and a trial on a copy is a good way to try an upgrade. So before it refuses, the node introduces itself, and passes over a server that uses another store.
We ran this against real nodes of 0.4.0, of 0.5.0 held at 4, and of 0.5.0 with a held worker. A server and a worker were each refused, and the old cluster went on.

## What went

| | Before | After |
| --- | ---: | ---: |
| Tests of a level in the main code | 96 | 26 |
| `@Since` marks of levels 1 to 5 | 162 | 0 |

Those figures are from before the module `migrate`. Of the 26, seven are new ones for level 6, three keep levels in step, and 16 read old logs and old tables. The main code lost 1,169 lines and gained 589, in 211 files. Much of the gain is reformatting and the check at the start.
The estimate was 1,250 lines fewer, and it is 580. Most marks shared their line with a field, and the lower branches were shorter than we thought.

- A mark also left a field out while it was null or zero. Stored records now say so with `@JsonInclude`, and keep their bytes.
- Four fields that 0.5.0 sends and never reads are retired: `ClipPieces.ownMagic`, `FindMatches.enclosed`, `SourcePart.added` and `Assignments.commitsPerSecond`. With the last went the rate of commits that each server kept for it.
- `SchemaTest` still holds names and types to every released level. It demands a mark only against level 5 and later.
- The history check lost its excuses for nodes of 0.4.0, and judges wiped values from the first commit.
- Three in ten simulated seeds now begin at level 5, and each server goes to 6 at a time of its own.

## What stayed, though it looks old

- The question `has-passed:` (`SequencerClock`) and the term in an output's prefix (`HotKeys`) were made for 0.3.0 and 0.4.0, but 0.5.0 speaks them too. A better form would need both for one more release.
- A worker of 0.5.0 stores covering entries whole unless its task says `byField`, so tasks still say it (`StoresByField`).
- A single `Ping`, since 0.5.0 sends one for a single table.
- An Iceberg client may hold a table's old location, from before an upgrade with a stop. Its manifests are still taken.

## What failed

- **Two tests said `level > LEAST` and meant level 4.** Raising `LEAST` turned the guards of Iceberg appends off at level 5, until they were rewritten. A test of a level should name the level.
- **`LevelRaised` did the step of level 5 only if the new level was exactly 5.** A table that went from 4 to 6 would have missed it.
- **One mechanical edit took the end of `SourceChecks.check` with it,** so that no comparison was recorded. It compiled, and the rolling upgrade passed with it. A second search for level tests showed it, and we then read the diffs.

## Tests that went or changed

| Test | Why |
| --- | --- |
| `OlderWorkerTest`; one case each of `IndexTermsTest`, `TextThatIsNotUtf8Test`, `TakeInTest` and `ReadBackTest`; two of `SetbackTest` | Each checked a refusal or a format for nodes below level 5. |
| `TaskBoardTest`, one case and half of another | They checked the rate of commits. |
| `TablesThatShareFilesTest`, one parameter | No new table repeats the instants of a dropped one. |
| `ErasureTest`, one case | It made lists of released files at level 4. `RepeatedImportTest` now takes the versions out of such lists itself, and covers the rewrite. |
| `SourceClaimsTest` | Three cases now clear the record of the comparison, as 0.4.0 left it. The case of two spellings runs only at the newest level. |
| `bin/test-upgrade --young`, and its kills while files are first packed | The first cluster is now refused, and the second happened at the rise to level 4. |
