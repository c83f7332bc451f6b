# Nodes before 0.4.0 are refused

The floor has since [risen to level 5](one-feature-level.md).

## The problem

About 500 lines let nodes and programs of 0.1.0 to 0.3.0 run beside newer ones. They were not idle. A roster began at level 1 and listened for five minutes, so every new cluster,
every demo and most tests ran the paths of 0.2.0: `repair --rewritten` got 409 on a cluster of one node. Three known bugs needed such a node, and one of them lost a drop's kept rows.

## The decision

A rolling upgrade is owed from 0.4.0 alone. Level 3 is the floor (`FeatureLevel.LEAST`), and no code asks whether a table is below it.

- **A sequencer raises its table to level 3 straight after its fence,** before any job or command. A node of 0.4.0 reads level 3 even if it was started with `--feature-level 1`, so this waits for nobody.
  The other option was to refuse an upgrade until every table is at level 3. But a resting table is raised only when it wakes, and a young cluster is at level 1, so users would have met that refusal with no quick step to take.
- **A call from an older node gets 503 with the step,** and the server logs it.
- **A server does not start while a listed server is older.** Refusing calls alone would be safe, but the new server would miss the old sequencers' pings, take every table, and raise it past what the others can read, with no way back.
  Old servers answer a greeting that has no pass, and name their level in the reply. It costs one request to each listed server, side by side, and at most a second if one is silent.
- **The agreed level is stored** (`catalog/@level/N`). The first idea was that a server which finds an empty store uses the newest level. That helps only the first server: the second finds tables, and so does
  the first after a restart, and each would make tables at level 3 for five minutes. A store is new if it has no catalog and lists no server. The first server writes the mark before it enters either, so servers that start together agree.
  An older node that calls still holds new tables down at once.

## What stayed, though it looks old

- Tokens `p1.`: the stored table of format 1 has an uploaded part that is committed by such a token.
- Reading clippings with the magic word `TMCL`, and page tokens with no history: 0.4.0 makes both while a table is at level 1.
- The question `has-passed:`, the term in an output's prefix, and denials as text: 0.4.0 speaks them.

A second reading of the list found three remains: a reply that only older workers were given, a level test before block sums, and an export's defaults for a server that sends no inventory.
Those defaults had let `ExporterTest` run with its checks of dead rows and footers switched off.

`DeleteObjects` left the released schemas by hand. No node of 0.4.0 sends it, and it was never stored.

## Tests that went

| Test | Why |
| --- | --- |
| `OlderPeersTest`, `ServerDirectoryTest` | They covered the introductions of nodes that are now refused. `StartingLevelTest` covers the refusals, and `CopiedStoreTest` strangers. |
| `SnapshotIdsTest`, two cases | One needed a server of 0.3.0, and one a table made at level 2. `StoredTableTest` now checks that an old table keeps its ids when it is raised. |
| `GiveUpTest`, two cases; `SharedWorkTest` and `RejectedRepeatTest`, one each | Each played a worker or a sequencer of 0.3.0. |
| `FailoverTest`, two cases | Each played a server of 0.3.0, which answered `exists` to the repeat of a creation that it had made. `RepeatedRequestsTest.theCopiesOfACreationMakeOneTableOrIndex` shows that a server knows its own. |
| `ImportedValuesTest.durationsAreWrittenThroughAServerThatKnowsNoUnits` | It played a server of 0.3.0. |
| `ClosingTest` and `PieceExchangeTest`, one parameter each | The setting `closing_wait_millis` and the writing of the old magic word are gone. |
| Known bugs `operator/44`, `61` and `known-39` | They need a running node of 0.2.0 or 0.3.0. |
| Known bug `operator/47` | Its data cannot be told from right data, so it is a note in the changelog. |
