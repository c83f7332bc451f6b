# A limited token reached hidden rows and names

A tester found three ways past a token's table patterns, and read a fourth.

| Shown by | What happened | Cause |
| --- | --- | --- |
| `guards/05` | An administrator of `trial_*` gave its table the source of a hidden one, and read that one's rows. | `alter` compared only the sources' UUIDs, which a copy of the metadata shares. |
| `guards/06` | A writer listed and took in files of a hidden source that had a `write.data.path`. | Only the source's location and the files in the table's state were guarded. |
| `backups/08` | A writer listed a backup's `catalog/`, and got every table's name. | A backup was known by the look of two of its folders. |
| By reading | `/health` gave a caller with no token the store's last error, with its object's path. | It had one reply for everyone. So had a starting node, and the error of a commit in an outage. |

**Fix.** Naming a source takes a token for all tables, as following one always did. Every place goes through `FileAccess`:

- `SourcePlaces` counts whole folders as a hidden source's: those that its catalog names now, those in which its metadata has lain, and those in which it has a file, with their partitions. A source that cannot be asked denies everything.
- A backup is known by its mark, in any folder above the place.
- Every object of a listing is checked before a message can name it. The refusal of a folder with a table's log in it came first, and named that folder.

`/health` and a starting node give their reasons only to a token for all tables, and a commit's error names the store but none of its objects.

**What I weighed.** Allowing only folders that a visible table already uses would be exact, but a limited writer could then never name its first file. Reading every manifest of every hidden source, or its hundred earlier metadata files, is too slow for each commit. So one case stays open to a limited token: a folder that the source no longer names, and in which no retained snapshot of the followed table has a file. Nothing that Tidemark can serve lies there.

**Cost.** Only limited tokens that name files pay: one look at the catalog for each hidden Iceberg source, sixteen at a time, and one request for each plain folder above the file. They get `unavailable` while such a catalog is away.

**Tests.** `HiddenSourceTest` has a table of places, with those that must stay open. `TableAccessTest` lists every folder of a backup and names a source, and `LimpingStoreTest` asks `/health` as four callers.

**A fix that went too far.** I first left the whole cause out of a commit's error, and `StepDownPolicyTest` showed that a full store then no longer said "No space left". The error now keeps the reason, and only its path is taken out (`StoreTroubleTest`).
