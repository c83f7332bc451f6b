# Checks that the fixes changed

Most fixes since 461ac376 only added tests. These changed a judge or a check. Each verdict is that of a model that had not written the change, and is by reading unless it says otherwise.

| Change | Verdict |
| --- | --- |
| No fall of `rows_done` is excused, nor a drop that a late creation undid | Stricter |
| `SourceReads` demands each version that its source can serve | Stricter |
| The simulation's ending, and a slot that follows a trimmed copy | Laxer at first, then tightened and found stricter |
| `Deleter` accepts a failed deletion | Laxer at first. It now needs a fault, which nobody else has read. |
| `judge/wipes.py` and the oracle call a wiped value a violation | Stricter on wipes. At first any value that was ever sent for a key was a ground for a refusal. The judge was then tightened and found stricter: two new doctored records fail with the old one. |
| `Auditor` allows for sabotage of both copies of a record of deletes | Laxer at first, since it skipped its scan. It now excuses only damage that names such an object, and was found stricter. |
| `Retentions` excuses [what a repair of lost deletes expires](../bugs/the-simulation-forgot-what-a-repair-expires.md) | The old check was wrong, and the mutation `instant-age` was still caught. **The excuse is a little too wide.** It covers ordinary cleanup too, lasts until a plain repair succeeds, and ignores a sound spare. |
| The oracle excuses a sweep with no checkpoint in a full store | An exception to a new rule, in one story whose store stays full. |
| `Repairer` and `RottenOutputs` allow the repair of a vector whose copies were both missing | As strict for sound vectors. But two minutes of seeds did not catch the mutation `repair-may-pass`. A scripted test now catches it, and it is no longer tried on seeds. |
| PyIceberg's tests send `Tidemark-Request` with a creation | The upgrade step, with the same assertions |
| Two tests of a remade table run at level 4 | The same assertions, and no longer at the newest level |
| `WipedValuesTest` and `UnclearInputTest` expect a refusal at the commit, and not at the upload. `ImportedValuesTest` commits the part that fixes a unit, and `RepeatedRequestsTest` has lost an excuse. | At least as strict |
| `RejectedRepeatTest` demands the 503 only for the rejected parts | **Laxer**, on purpose: [a try with new parts](../bugs/a-half-closing-client-could-not-mend-a-commit.md) must pass. |
| The history check's load sends `Tidemark-Seen` with a limit on a reused name of an index | **Laxer**. It is the upgrade step, and no judge changed. |
| `SourceReads.awaitMending` and `SourceClaimsTest` demand that the wrong instant expires, where they looked at the horizon | As strict on that instant, but they missed [the snapshots before it](../bugs/sound-snapshots-expired-with-a-faulty-one.md#two-bugs-of-this-fix), which now have tests. |
| `Auditor.fresh` audits snapshots in doubt as if they were served. In `PassingOverTest` a fault must outlast the retention, and not a minute. | As strict |
| `UpkeepTest`, `ProgressTest` and `TailSearchTest` demand [the right rows](../bugs/a-backlog-had-reads-refused.md), where they demanded refusals. `IdleTablesTest` and `StepDownPolicyTest` got switches. | As strict |
| `ExtremesTest` takes [both zeros for equal](../bugs/the-generic-reader-missed-negative-zero.md) | As strict, with a corrected expectation |
| The client of `ChallengesTest` honours `Max-Age=0`. In `IncrementalReadTest` the read fails, where the search for its time did. | At least as strict |
| `ReadThenAppendTest` demands a refusal of the second try, whose passing was [a loss](../bugs/one-refusal-let-another-statement-pass.md) | Stricter |
| `without_refusals_by_old_nodes`, from [the recovered work](the-work-that-ci-refused.md) | **A new allowance**, for new requests while nodes of 0.4.0 or level 3 remain. It stays, since it applies only to runs with old nodes. Nobody else has confirmed that. |

Three more tests failed in the first full run, each for a change that was meant. `StatusPageTest` now expects the quotes of a guarded CSV line. `ArchitectureTest` lists `SnapshotsLost` and who may make it.
`StoredClusterTest` gives an unfinished import its files in their earlier order, since `import` now sorts numbers by value. So an import that an earlier release left unfinished may read its footers again.

## Changes that nobody else has read

| Test or check | Change |
| --- | --- |
| `TenancyTest`, `LoneWorkerTest`, `SetbackTest`, `DuplicateKeysTest` | Changed with the earlier fixes |
| `Losses`, `Setbacks`, `RottenOutputs` | Their workloads changed. |
| Three checks of the simulation | They excuse the instants of `SnapshotsLost`. |
| `ArchitectureTest` | `ExpiryProof` makes `SnapshotsLost`, in place of `RemovalInquiry`. |
| The mutations `follow-wrong-history` and `hash-only` | Their edits follow the code. |
| `ErasTest` | The oldest record stays, so the slow server rewrites the second. The full store refuses a put-if-absent. |
| `SeveralStoresTest` | It counts the looks at the log's store apart, which raises a commit's budget by those. |
| `UnreadableObjectTest`, `LostDeletesTest` | They also break or delete the spare of a record of deletes. |
