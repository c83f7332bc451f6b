# A thousand workers on the cores of fifty

They should take at most 1.25 times as long. Once [they could start](../bugs/a-workers-start-asked-every-store.md), we expected connections, polls and tiny fetches between peers to be the trouble. It was the compiler.

## What was measured

Each line is one run of the imported customer's table with no ingest: 720 files, which is the share of three cores in a job of 48,000 on 200. The store, the server and the driver shared those three cores on a busy machine, so the workers' CPU counts and the times are rough. Every answer was right.

| Workers | Their core-seconds in the job | Of those, compiling | The job, s |
| --- | ---: | ---: | ---: |
| One of six slots, warmed up | 44 | 10 | 24 |
| 15 of one slot, on 97 stores | 196 | 83 | 72 |
| 15, with the first compiler alone | 103 | 12 | 37 |
| 4 | 86 | 28 | 46 |
| 15, of which 11 stand by, all warmed up | 86 | 27 | 41 |
| 15, of which 11 stand by, with the first compiler alone | 85 | 9 | 47 |

Only the second line had 97 stores and a smaller first heap, and the last two have later code. Even so, **each process that gets tasks costs about 14 core-seconds,** where its whole share of that job is three. It also grows from 180 MiB to 935, so twenty overfill a machine of 16 GiB.

| Option | Verdict |
| --- | --- |
| Fewer workers for each build, by its size | There already. It cannot know that a machine's workers share their cores, and footers and reads ignore it. |
| The first compiler alone | It halves the cost with 15, and ties with 4. Its code stays slow, so it would lose on a long job. |
| Warm up workers of one slot too | It saved those with tasks about 2.5 s each, and cost every worker about 5 s at its start. Not taken. |
| **Surplus workers stand by** | Taken. |

## Standing by

Each node says in its header which CPUs it may run on, and release 0.6.0 ignores that field. Of the workers with one host and one mask, a server gives tasks to five for every four CPUs, and at least four. All servers choose alike, by slots and name. Another steps in when one is stopped, set aside or missed.
The others are left out of the slots, and so of the numbers of pieces and ranges, and out of the peers and the judging of failed tasks. They still get the tasks that are bound to them, such as erasing their copies.

The host is that of the worker's address, since cloned virtual machines may share a boot's id. So containers with addresses of their own never stand by.

**So a thousand workers on 200 cores are 250 that work.** This does not show a thousand at work at once, which needs 800 cores. The factor of 1.25 is a guess between the wait for the store and the compiler's time, and was not tuned.

## What stands in the way

Four workers still took twice the CPU of one. One that stands by takes about 1% of a core for its polls and listings. A start on 97 stores took 6.4 core-seconds against 4.2 on three, probably for their clients.

**At full size the goal is missed.** [The latest run](../runs/the-job-at-its-limits.md#run-10-a-thousand-workers-of-which-250-work-2236-s) took 1.44 times as long as fifty workers. The first two went as follows. With none standing by, all thousand started within 50 s, but overfilled their machines, and the run was stopped. With 750 standing by, one run took 252 s against 160 for fifty workers, or 1.57 times as long. From the compiler alone we had guessed 1.2.
That run made 9.1 requests a file against 6.3, and 275,000 puts against 119,000. Its pieces were too large for heaps of 768 MiB, which the small pieces of 720 files never showed. [Tasks have since been sized by the heap](tasks-that-fit-a-slot.md). Each merge also asks 250 keepers in place of 50.
