# Checks that the fixes changed

Most fixes since 461ac376 only added tests. These changed a judge or a check. Each verdict is that of a model that had not written the change, and is by reading unless it says otherwise.

| Change | Verdict |
| --- | --- |
| No fall of `rows_done` is excused, nor a drop that a late creation undid | Stricter |
| `SourceReads` demands each version that its source can serve | Stricter |
| The simulation's ending, and a slot that follows a trimmed copy | Laxer at first, then tightened and found stricter |
| `Deleter` accepts a failed deletion | Laxer at first. It now needs a fault of that very deletion and a failure in the log, and is confirmed. |
| `judge/wipes.py` and the oracle call a wiped value a violation | Stricter on wipes. At first any value that was ever sent for a key was a ground for a refusal. The judge was then tightened and found stricter: two new doctored records fail with the old one. |
| `Auditor` allows for sabotage of both copies of a record of deletes | Laxer at first, since it skipped its scan. It now excuses only damage that names such an object, and was found stricter. |
| `Retentions` excuses [what a repair of lost deletes expires](../bugs/the-simulation-forgot-what-a-repair-expires.md) | The old check was wrong, and the mutation `instant-age` was still caught. The excuse was too wide, since it covered ordinary cleanup, lasted until a plain repair succeeded, and ignored a sound spare. It has [since been narrowed](#since-a5d740c0). |
| The oracle excuses a sweep with no checkpoint in a full store | An exception to a new rule, in one story whose store stays full. |
| `Repairer` and `RottenOutputs` allow the repair of a vector whose copies were both missing | As strict for sound vectors. But two minutes of seeds did not catch the mutation `repair-may-pass`. A scripted test now catches it, and it is no longer tried on seeds. |
| PyIceberg's tests send `Tidemark-Request` with a creation | The upgrade step, with the same assertions |
| Two tests of a remade table run at level 4 | Both run at the newest level again, and the remade table at level 4 too (by a run). |
| `WipedValuesTest` and `UnclearInputTest` expect a refusal at the commit, and not at the upload. `ImportedValuesTest` commits the part that fixes a unit, and `RepeatedRequestsTest` has lost an excuse. | At least as strict |
| `RejectedRepeatTest` demands the 503 only for the rejected parts | Confirmed. A copy has the same parts, and still gets the 503, while [a try with new parts](../bugs/a-half-closing-client-could-not-mend-a-commit.md) must pass. |
| The history check's load sends `Tidemark-Seen` with a limit on a reused name of an index | Confirmed. It is the upgrade step, half of the new names still get bare requests, and no late limit is excused now. |
| `SourceReads.awaitMending` and `SourceClaimsTest` demand that the wrong instant expires, where they looked at the horizon | As strict on that instant, but they missed [the snapshots before it](../bugs/sound-snapshots-expired-with-a-faulty-one.md#two-bugs-of-this-fix), which now have tests. |
| `Auditor.fresh` audits snapshots in doubt as if they were served. In `PassingOverTest` a fault must outlast the retention, and not a minute. | As strict |
| `UpkeepTest`, `ProgressTest` and `TailSearchTest` demand [the right rows](../bugs/a-backlog-had-reads-refused.md), where they demanded refusals. `IdleTablesTest` and `StepDownPolicyTest` got switches. | As strict |
| `ExtremesTest` takes [both zeros for equal](../bugs/the-generic-reader-missed-negative-zero.md) | As strict, with a corrected expectation |
| The client of `ChallengesTest` honours `Max-Age=0`. In `IncrementalReadTest` the read fails, where the search for its time did. | At least as strict |
| `ReadThenAppendTest` demands a refusal of the second try, whose passing was [a loss](../bugs/one-refusal-let-another-statement-pass.md) | Stricter |
| `without_refusals_by_old_nodes`, from [the recovered work](the-work-that-ci-refused.md) | It was too wide, since it applied to every run that held the level down. An unknown field or route is now excused only with `--upgrade-from`. The refusal of a Delta table below level 4 is documented. |

Three more tests failed in the first full run, each for a change that was meant. `StatusPageTest` now expects the quotes of a guarded CSV line. `ArchitectureTest` lists `SnapshotsLost` and who may make it.
`StoredClusterTest` gives an unfinished import its files in their earlier order, since `import` now sorts numbers by value. So an import that an earlier release left unfinished may read its footers again.

## A second review

| Test or check | Verdict |
| --- | --- |
| `expired` for a read that names no instant or snapshot, and for a followed table's `verify` | The judge still allowed it, though the fault is gone. It no longer does, so a run with `--upgrade-from` can fail on the older release's bug. |
| A late limit with no header | Likewise. Only `--separate` delays one, and that was not run. |
| The recycled tables had lost their large first import, with no reason given | Every third life has it again. One run with a lost store passed with all these changes. |
| [A commit in doubt](../bugs/the-judge-misplaced-a-commit-in-doubt.md) counts from its event | Stricter. It can no longer be absent, late or early, and the timeline has its own judge. |
| The other changes to the history check since 461ac376 | As strict or stricter |
| `TenancyTest`, `LoneWorkerTest`, `SetbackTest`, `DuplicateKeysTest` | Stricter. Each keeps its assertion, and demands a refusal or a doubt before it. |
| `Losses`, `Setbacks`, `RottenOutputs` | Stricter. They have more faults, and lose a slot's copy too so that the slot is really lost. |
| Three checks excuse the instants of `SnapshotsLost` | Confirmed. They excused any instant below a followed table's horizon before, and `SourceReads` now demands a reason for an expiry. |
| `ArchitectureTest` has `ExpiryProof` make `SnapshotsLost` | Confirmed. No older rule lost a line. |
| The mutations `follow-wrong-history` and `hash-delete` | Confirmed. They take out the same rules. They were not run. |
| `ErasTest` | As strict. It follows the record that stays, and the kind of put. |
| `SeveralStoresTest` | The budget is higher by up to two looks for each commit. That is the price of [a fix for a loss](../bugs/commits-land-in-a-blank-store.md), and the other looks have their old bound. |
| `UnreadableObjectTest`, `LostDeletesTest` | As strict. With a sound spare they would test no loss. |
| The command line's `ManyFilesTest` uses G1 | Confirmed. It is new, and has half the least heap that the manual allows. It shows nothing about the usual collector. |

## Since a5d740c0

Tests that only gained cases, or follow a new signature, are left out.

| Change | Verdict |
| --- | --- |
| The [failover check](../bugs/the-failover-check-built-only-once.md) sends `Tidemark-Request`, and draws its keys from a list | As strict |
| The oracle allows one [marked hole](../bugs/minio-locks-a-slot-during-a-put.md) in the log | **Laxer**, as the design needs, and it never demands that a hole is filled. It has since been narrowed to stores that lock names, which only tightens it. |
| The judge places a commit in doubt at its event | Confirmed, as above |
| The history check lost the outdated allowances above | Stricter. Each edit takes an excuse away or adds a condition to one, and has a test, except that for `verify`. The new mark of an old release excuses nothing else. |
| `judge/wipes.py` judges a refusal by [the parts of its own try](../bugs/the-judge-read-another-trys-parts.md) | Stricter |
| `Retentions` and `Repairer` [excuse less](../bugs/a-repair-did-without-a-sound-spare.md) of what a repair expires | Stricter |
| `RandomRun` lets the store lock names in about a quarter of the seeds | It adds a fault, and only those seeds may have holes. No seed has both locked names and several stores. |
| `ValuesFileTest` expects [a JSON number as a number](../bugs/a-json-number-passed-for-text.md) | Stricter |
| `KeyTextsTest` expects the bytes of a key that is not UTF-8, where it expected an error | As strict, but the refusal that moved to `IndexLookup.findAlone` has no test. |
| The history check's load sends `Tidemark-Request` when it adds a column to a reused name | It is the upgrade step, and changes no judge. |
| `SuccessorsTest` | Its read is stricter. It is **slightly laxer** in that it repairs before the restart, and its cold cases let the give-up fail. |
| `YieldingSchedulerTest` follows the changed scheduler | As strict. It passes the old share of 0.75 and keeps its assertions, so it says nothing of the shares in use, 0.5 and 0.85. |
| `LocalClusterTest` expects [the normal priority](../bugs/a-worker-starved-on-a-busy-machine.md) for a worker's collector | As strict, for a change that was meant. It checks three kinds of thread where it checked one. |
| `ManyDeletesTest` lost its opt-out of the low priority, timed out, and has it back | The file is as it was at a5d740c0. The slow task is a known issue. |
| `SeveralStoresTest` [hides an input](../bugs/an-added-column-kept-a-lost-file-lost.md) to keep a file lost, where it added a column | The same assertions, but no refusal is covered while all inputs can be read. |
| `ProgressTest` and `TablesThatShareFilesTest` have their earlier cases back | It only adds cases. |
| `DebtRunsTest.aValueThatCannotBeRead*` expects [the rows of a lookup that cannot match that value](../bugs/an-unreadable-value-stopped-other-reads-and-deletions.md), where it expected an error | Stricter |
| `PassingOverTest` demands that a fault [outlasts the retention](../bugs/a-waiting-read-cost-a-snapshot.md) also while a read waits, and one of `FollowMutations` follows the changed code | As strict on keeping snapshots. The bound of a minute for a waiting read is gone on purpose. |
| The known bugs `caveats/23`, `iceberg/known-07`, `journey/70` and `journey/71` show narrower cases, as does `stores/70`, which was `stores/02` | Confirmed. Each shows what is left after a fix, and none demands less. `caveats/23` accepts only one error, where it took any. `journey/71` has since been fixed. |
| The known bug `journey/77` is deleted. It expected a row that omits a struct of nulls to commit. | No bug. The stored struct would become null, so the refusal is right. |

## Since bd6330c8

This covers the changed and removed lines of tests, judges and mutations up to 95d7216e.

| Change | Verdict |
| --- | --- |
| The oracle allows several holes | **Laxer**, as the design needs. The limit of one was no promise. Each hole still needs its mark and a store that locks names, and the checks of reads are untouched. |
| The mutation `every-hole` replaces `one-hole` | Confirmed, since the old rule is gone. Only one story catches it, and the boundary half of `mayHavePassed` has no mutation. |
| A scripted test catches `removed-while-packed` | The patch is the same, and the test has its very case. It is no longer tried on seeds. |
| `LostObjectsTest.aBoundaryThatIsLostAtOnceHidesNoTrim` | Stricter. It demands the right answer at once, where it expected an error first. |
| `RepeatedRequestsTest` ends a build by an abort, where it waited for its outcome | As strict on the rule, which treats all finished builds alike. A ready index is not tried. |
| `ChallengesTest` and `FollowTest` have one more value of a parameter | Stricter. The old cases run as before. |
| `FollowedUpsertsTest`, `ReceiptArchiveTest`, `GiveUpTest` | As strict. They follow a moved helper or a new signature. |
| The catalog of `FollowEnginesTest` [gives Spark a turn](../bugs/a-test-of-engines-starved-sparks-rewrite.md) | The same assertions. Flink's commits can now wait during Spark's later tries, but not during its first. |
| The known bug `caveats/73` keeps the manifest's time | Confirmed. It shows what is left, and `FollowTest` has the case that was fixed. |
| Ten scripts of known bugs are deleted with their fixes | Eight were run again as they stood at bd6330c8, and pass. `iceberg/81` and `iceberg/82` were not run. |
| `MendedFollowerTest` puts its 64 rows in one file, since its set-up could loop for ever on a file of one row | The same seed and assertions. It was not seen to fail in this form. |

## The promises since a5d740c0

| Edit | Verdict |
| --- | --- |
| A damaged object never gives a wrong answer, with no exceptions named | Stronger. Both exceptions are now known issues, `operator/46` and `log/71`. |
| A build's replaced pieces count towards its rate limit | Stronger on the limit. An erasure may wait 10 s for it, and its stated time is unchanged. |
| "Some repeats need a header" replaces "with one exception" for late copies | The words are as strong, and more requests are guarded. But one guard is **laxer** than at bd6330c8: a [late setting that was never answered](../bugs/a-trim-refused-the-repeat-of-a-setting.md) passes after a trim. That mended a false refusal, and is now a known issue. |

[Older allowances](promises-and-tests-that-gave-way.md) have their own table, and two of them are still too wide.

## Before 0.6.0

| Change | Verdict |
| --- | --- |
| ca341f567: the model fails an update that [chooses among a key's rows](../bugs/an-update-chose-among-duplicates.md) | Stricter. It used to take the last row for right. |
| The same commit: the oracle excuses the refusal of such an update | It was **wider than its reason**, since rows that had differed at any time excused it for good. They must now have differed at some instant since the request was made. |
| ca699c45f: a load need not show [a deletion that matched nothing](../bugs/the-judge-wanted-a-snapshot-of-an-empty-deletion.md) | The old check was wrong, and the new one is as strict on every deletion that kills a row. The model decides which do, and not the server's reply. |
| ab3c6bb10: an event with no `ignored` counts as one with 0 | As strict on what events say: a missing field still differs from any other number, and a new case shows it. The only difference that passes is between no field and 0, which two releases must have. |
| 8e48f5078: a refusal of `latest_by` for the feature level is excused only until the nodes have had 10 calm seconds | Stricter. While faults follow each other closely the excuse lasts, though the client has by then seen a table at level 6. |
| b0e7c8ed7: `bin/test-release` tries the wheel with [a program of its own](../bugs/the-release-check-ran-an-example-that-had-changed.md) | As strict, since it is the program that ran before, and `python/run test` runs the manual's examples on a wheel. But both forms ignored the program's exit status, and `[2]` matched only the printed page. The check now also needs a clean exit and the lookup's row. |
| 47958130d: `UnrecordedReads.isGone` [excuses less](a-name-outlives-the-steps-to-it.md) | Stricter. Each new excuse implies the old one, and the order of the rows and the first token are new demands. An allowance is left for a Delta table that has deleted the versions between any two with several new files. |
| The port of `outside/02` spoils each later page of a listing, in an import of its own | Stricter. The replies and the verdict are the same, and an import with no fault must succeed. |
| The known bug `following/90` also loses the delete log | Confirmed. Those deletes now lie there, and the assertion and the control are unchanged. |
