# Tests raced with a running node

**Found by** a reading of the tests that were added after 0.3.0. None of these was seen to fail.

| Test | Race | Fix |
| --- | --- | --- |
| `BackupTest` | It repeated a failed `rclone` with `\|\|`. Once the runbook's step began with `umask`, that retried nothing. A pass could also miss a slot and copy its witness. | It repeats the pass until the stores' listing is the same before and after. |
| `CopiedStoreTest` | It copied a store just as a build wrote its last records, which could tear the copy in the same way. | The same. |
| `RepairTest`, `RottenImportTest`, `LostDeletesTest`, `ExportTest` | `Files.walk` throws if a node removes a pending file meanwhile. | They use the store's own listing. |
| `RottenImportTest`, `FollowTest` | They gave background work 40 s and 10 s. Without the fixes that they test, it never happens. | They wait two minutes. |

No assertion was changed.

`LargeVerificationTest` had lost its bound on surveys when [`verify` began to search upserted rows](verify-missed-duplicates-among-upserts.md). It now allows two for each page of suspects, and the old bound after a compaction.

**Cost.** None.
