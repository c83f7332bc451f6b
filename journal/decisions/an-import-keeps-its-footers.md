# An import keeps its footers

**The problem.** An import was [recorded in steps](a-take-in-by-steps.md), but a crash lost all the footers that it had read, and the command showed nothing.
The footers give the columns, so they are read before there is a table, a log or a pin.

| Where the steps could live | Verdict |
| --- | --- |
| The log of a table made beforehand | Its columns would change afterwards, and a repeat would have to adopt another request's table. |
| One object for each task, written by its worker | A seventh round trip in turn for a task of six, and 1,875 objects for the customer (arithmetic) |
| **One object for 2,048 files, written by the server as results come** | Built, as `FooterSteps`. Only the last write is waited for. There are 118, and their names give any server the progress. |

**A stored footer may be stale.** The usual reason for a repeat is that the user has replaced a bad file. A look at each file would cost on S3 what its footer does, so a step is held to one listing of its range of names.
What that does not confirm is read again. A step has no paths, since those may hold values that erasure would then have to find.

Each try to create a table has another id, so a repeat copies the earlier [packs of footers](footers-are-read-once.md). Otherwise its builds would read them all again.

On MinIO, a server was killed with 4,104 of 5,000 footers stored, and one of those files was replaced. The same command kept 4,103, and the table had the new file's rows.
A folder of 240,000 tiny files took 73 s before these changes and 67 s after them, in one run each on 3 cores.

**Other commits.** A small writer went on beside a commit of 250,000 files to a table of eight indexes, with a server of 3 GiB and a worker on 3 cores. Each row is one run.

| Change | p99, ms | Longest, ms |
| --- | ---: | ---: |
| Before, on 4 cores | | 600 to 1,100 |
| Workers read a plain commit's footers too, the server's part keeps to its share of the cores, and two threads bind the files in place of 32 | 37 | 196, at an allocation stall |
| Alike files of one folder are judged once | 43 | 142, with no stall |

The goal was 50 ms. In the last run three commits of 489 missed it, and the longest before the import began was 104 ms. I did not find what held those three.

`tidemark bench files --own` now times such a writer (0b6ac47a). At 750b2c5e, with two servers of 8 GiB on 4 busy cores, its 201 commits beside an import of 100,000 files took 13 ms at the median, 91 at p99 and at most 158. Alone they took at most 14.
The collectors' logs had no allocation stall. But during the import one server took 67 ms to reach a safepoint, and the threads that had reached it stood still meanwhile. I do not know which thread was late, or whether it only lacked a core.

**Paths in a folder** (926cecab). The server that takes an import and its sequencer each followed the links of every path on one thread, at a system call for each name in it.
Among 10 million files that was 335 of the first one's 455 native samples. `ImportPolicy.forOneList` follows them once for each folder, and then looks at the file in the real folder. That left 89 of 415.
The import gained less than I had expected: `perf` then had 56% of all the nodes' time in the kernel's `__d_lookup_rcu`, with 11.7 million names in its cache. So a folder of that size measures the kernel as much as Tidemark.

**Tests.** `FooterStepsTest`. The simulation's imports are too small for steps, so the rule about stale footers has no mutation.
