# Checks that the fixes changed

Most fixes since 461ac376 only added tests. These changed a judge or a check, and each was read by a model that had not written it. None of those readers ran a doctored record.

| Change | Verdict |
| --- | --- |
| No fall of `rows_done` is excused, nor a drop that a late creation undid | Stricter |
| `SourceReads` demands each version that its source can serve | Stricter |
| The simulation's ending, and a slot that follows a trimmed copy | Laxer at first, then tightened and found stricter |
| `Deleter` accepts a failed deletion | Laxer at first. It now needs a fault, which nobody else has read. |
| `judge/wipes.py` and the oracle call a wiped value a violation | Stricter on wipes. **Laxer on refusals:** any value that was ever sent for a key is a ground for one. The rule on wipes also skips a commit if any try uploaded its rows with other columns. |
| `Auditor` skips its scan once both copies of a record of deletes are sabotaged | **Laxer** |
| The oracle excuses a sweep with no checkpoint in a full store | An exception to a new rule, in one story. It never lapses. |
| `Repairer` and `RottenOutputs` allow the repair of a vector whose copies were both missing | As strict for sound vectors. But two minutes of seeds did not catch the mutation `repair-may-pass`. |
| PyIceberg's tests send `Tidemark-Request` with a creation | The upgrade step, with the same assertions |
| Two tests of a remade table run at level 4 | The same assertions, and no longer at the newest level |
| `without_refusals_by_old_nodes`, from [the recovered work](the-work-that-ci-refused.md) | **A new allowance**, for new requests while nodes of 0.4.0 or level 3 remain |

The three in bold are still to be tightened. Nobody else has read the changes to `TenancyTest`, `LoneWorkerTest`, `SetbackTest` and `DuplicateKeysTest`.

Three more tests failed in the first full run, each for a change that was meant. `StatusPageTest` now expects the quotes of a guarded CSV line. `ArchitectureTest` lists `SnapshotsLost` and who may make it.
`StoredClusterTest` gives an unfinished import its files in their earlier order, since `import` now sorts numbers by value. So an import that an earlier release left unfinished may read its footers again.
