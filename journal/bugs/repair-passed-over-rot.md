# A plain repair passed over rot

**Found by** outside tests of damage, as three leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Scans failed on a file, and `repair` reported success. | It read only files whose size or ETag had changed. | It also decodes every file on which a read or a task has failed in this term, and a random sample of the others: 1 GiB or 1,000 files, so all of a small table. |
| `repair` gave `unavailable` for ever on a file whose HEAD failed. | The first look at the files took that for an outage. | A file that keeps failing while its store serves others is examined and named. |
| Through a new server, with a sequencer of 0.3.0, it reported success beside a lost vector. | That release looks only at data files. | Below feature level 3, a server that is not the sequencer reads those objects itself afterwards. It cannot mend them, and says to upgrade. |

Reading every file would make the repair of one touched file take hours on a large lake.

**Cost** (by reading, not timed). Each repair reads up to 1 GiB more, and needs a worker. A read that fails on a data file sends one message to the sequencer.

**Limits.** On a large table, rot that nobody has met since the last takeover may be missed. A sequencer of 0.3.0 looks for no rot.

**Tests.** `UnchangedEtagTest.aPlainRepairNamesRottenFiles`, `UnreadableObjectTest.aPlainRepairNamesARottenFileButNotOneThatIsTooLarge`, and two cases of `GiveUpTest`.
