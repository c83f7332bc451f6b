# A growing heap stopped the server

**Found by** `bin/check-history failover` on one virtual machine of 32 cores, where it failed in every run.

## How it showed

| Run | Code | Faults | Commits paused | Writers paused | Lookups paused | Verdict |
| --- | --- | ---: | ---: | ---: | --- | --- |
| Two earlier runs | 0.3.0 | | Up to 3.7 s | | 1.18 s alone, 2.3 s beside other work | Failed |
| Alone, with a seed of 759742 | `dcfcb545` | 23 | 2.43 s | 5.46 s | Over 1 s six times, and up to 2.4 s | Failed, with eight misses |
| Alone, after the fix, with a seed of 352617 that the check drew | `6522def8` | 24 | 2.24 s | 2.27 s | Up to 0.26 s | Passed |

During the run of `dcfcb545` we read each process's CPU time, page faults and threads from `/proc` four times a second, with the machine's free and shared memory.

## Cause

Memory that the virtual machine had not used lately came at about 200 MB a second for each thread. The run took over 80 GB of it.

- **Servers.** In the longest pause a server used no user time for 1.6 s, had one thread in the kernel, and took almost no page faults, while shared memory grew by 300 MB. ZGC's heap is a file in memory. The collector extends it as threads allocate, one at a time, and this kernel clears each page there and then.
  A takeover wakes hundreds of threads, and each wants a page of 2 MB. Four more pauses had that look. In the others the server still ran, but its heap grew no faster than memory came. Every server that paused had outgrown the 2 GB that it starts with, and had not reached its 8 GB.
  That is why the pauses fell on young servers, and after takeovers.
- **The check's own benchmark.** Its heap grew to 27 GB in the same way. During the first two faults it made 25 and 38 of its 67 commits a second, with thousands of threads waiting, and then up to 185. Both misses of the writers are from those faults, when the probes' commits paused for only 1.2 and 2.3 s.
- **Once,** a restarted server also took 27 cores for 0.4 s as it warmed up, within a pause of 1.1 s on another server whose heap was growing. That is left as it is.

## Fix

`HeapLead` reads the heap's file ahead of the collector, through a read-only mapping, on three threads of a server. The lead is twice the heap in use and at most 2 GiB, and it never passes `-Xmx`.

| Option | Verdict |
| --- | --- |
| `-Xms` equal to `-Xmx` in `cluster up` | Not built. At that rate a server would start 30 s later, also after a kill, and every trial cluster would hold 8 GB a server. It is still the advice for a deployment. |
| A soft limit on the heap | Not built. The cache alone grows to a third of the heap, so the heap must grow anyway. |
| Another collector | Not built. All lookup figures rest on this one. |
| Extend the tail to the newest commit for all waiters | Not built. It was a suspect, but a server that waits for its tail does not spend its time in the kernel. |

A throw-away program kept 400 MB more every 4 s, and then had 150 threads allocate at once. These are the three bursts for which its heap had to grow, in two runs each, by turns, on a busy machine.

| | Length of a burst, ms | Longest pause of another thread, ms |
| --- | --- | --- |
| Without the lead | 1,189, 244, 1,125; 466, 243, 1,048 | 516; 198 |
| With it | 164, 88, 146; 223, 105, 240 | 39; 79 |

The check now starts its benchmark with a touched heap, as the benchmark scripts do, and as the runs on 19 machines did. Its limits, rate and seed are as they were. The run that passed had both changes, so it does not say what each gains alone.

**Cost.** A busy server holds up to 2 GiB of its heap sooner, and keeps that lead when it falls idle. The fix rests on how the JDK names and fills that file. Where it finds none, it does nothing.

**Test.** `HeapLeadTest.aServerHasMemoryBeforeItsCollectorAsksForIt` compares the file's blocks with the committed heap in a real server.
