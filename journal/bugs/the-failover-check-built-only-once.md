# The failover check built its index only once

**Found by** a run of `bin/check-history failover`. Its faults stopped after the eleventh, and it got 400 for 177 creations of its index.

**Cause.** A request with no header can no longer create an index whose name was dropped. The check sent none, and it harms only a sequencer that is building. Its lookups also shared a generator between threads, and one probe died of that.

**Fix.** It sends `Tidemark-Request`, and draws its keys from a list. Its limits, load and schedule are as they were.

**Test.** The check itself, which fails if it makes too few faults.

## Runs on four cores

None of these is a verdict at full load, for which four cores are far too few.

| Store | Load | Faults | Longest pause of commits |
| --- | --- | ---: | --- |
| Folder, before this fix | Full, and stopped early | 11 | 3.0, 3.1 and 4.5 s, and otherwise under 3 s |
| MinIO | `--rate 1`, and stopped early | | Up to 21 s. The store was overloaded before any fault, also with the earlier code. |
| MinIO | `--rate 0.5`, 10 lookups a second | 12 | **Two misses**, of 3.09 and 3.27 s. All 3,834 answers were right. |

After the last run, MinIO's trash held 633 of the 1,637 MB on disk, and the table 817. Few of the table's work files were old, so we saw no leak.
