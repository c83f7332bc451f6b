# Migrating at open

## The problem

Six known wrong answers needed an old feature level or an old release's data. A search of 0.5.0 found 89 tests of the level in 63 files, since a table kept its level for as long as it rested.
Raising the least level to 5 let most of those branches go, but only if no request can reach a table below it. A read of a resting table needs no sequencer, so it met none that could have raised it.

Four faults had their cause in what was stored, and no rise mends those: guesses with no note, originals in no list, receipts in a data store, and files that were bound against their partition.

## The design

The engine has one interface, `Migrations`, and the module `migrate` implements it. A step runs at one of three moments.

| Moment | For | What says that it is done | Meanwhile |
| --- | --- | --- | --- |
| Before a server lists or creates tables | The names of 0.1.0, the witnesses of drops | An object under `catalog/@complete/` | Those two wait |
| After a fence, before any job or command | The rise to level 5, the note of guesses | The state itself | Every request for the table waits in `MigrationGate` |
| Before the rise to a level | Whatever reads files or lists a lake | That level | Only the affected answers are refused |

Each step writes ordinary records through the sequencer, so a crash or a second server is a failover like any other. The gate looks only at a state that the request has fetched anyway.
A redesign of the log or the follower adds a step to `beforeLevel`, and one of the catalog to `migrateStore`.

## Options

These were judged by reading, and none was timed.

| Option | Why not |
| --- | --- |
| Replay the old log in the module, and write a current checkpoint | A node of 0.5.0 may follow the same log, and only the fence orders two writers. A checkpoint that differs from the replay of its slots would fork the table. |
| A note `migrated` in each header, which the gate demands | Every table of 0.5.0 lacks it, so each would be taken from its sequencer in a rolling upgrade. Release 0.5.0 also refuses to set a note on a followed table. |
| Let the gate wait for the long steps too | A listing of a lake or an absent data store would stop reads that are right. |
| Refuse while an earlier release sequences the table | Commits would fail in a rolling upgrade. A fence is always safe, so the gate deposes that sequencer after 2 s. It doubles that for each new one, or two servers on a slow store would depose each other. |
| Migrate every table at the first start | It would wake all resting tables at once. Each has a visit within a day anyway. |

The level as the mark of the long steps needs nothing new in the store, and a table that is made at level 6 is born migrated. The price is that a step which cannot end holds the table at level 5, such as while its catalog or a data store is away. It is tried again every 10 s, and logs why it failed.

## What did not move

- **`KeysPacked`, `Settled` and the old branches of `apply`.** A server must replay a log to learn that it is old, and must reach the same state as a node of 0.5.0 beside it. They can go when old slots are refused, which needs a level whose rise also trims the log.
- **`Mirror.respell` and `learnSpellings`.** They compare the table with a listing at the very snapshot that the follower has reached, on its one thread. New tables use the second too. Moving them would have made the mirror's insides public, and they belong to its redesign.
- **The older names of copies and witnesses,** which the log reads before there is a state.

`InheritedDeletes` and the survey of units moved behind `SourceDoubts` and `TimeUnits`. They cannot end with a migration, since one needs a source that may be gone and the other the owner's word.

## Wrong guesses

- Counting receipts seemed enough to find forgotten originals. But an Iceberg client's files have receipts too, and so every table that such a client appends to would have been in doubt. Only tables whose note of guesses is not a new table's are searched.
- The note of guesses was first to be due only for tables that had taken files. A table with declared types would then have become due at its first import, under a sequencer that had already begun.
- A list of found originals is written long after they left, and imports take a list's time for proof that a file was not rewritten before it. Such lists are left out of that.
