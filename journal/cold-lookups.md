# Lookups on a slow or small store

## The chain of requests

With 30 ms (p99 150) added to each request, a cold lookup had a p99 of 716 ms against a goal of 500. It made about ten requests
in a row: the rest of the log confirmation in flight, its own (one or two slots, then the boundary), the new commit's hashes,
a run's directory, its block, the vector, the footer, the page indexes and the pages.

| `lookups.sh delay`, 100 lookups a second | p50 | p99 | Requests a lookup |
| --- | ---: | ---: | ---: |
| Before, on servers of 4 cores | 272 | 716 | 6.6 |
| A head start, fewer reads in a row, warming at start; servers of 2 cores | 201, 198 | 480, 476 | 5.1 |
| And confirmations that overtake; the same | 146 | 343 | 7.4 |
| Overtaking after 0.5 ms in place of 10; 4 cores | 133 (136) | 331 (337) | 7.5 (7.3) |

The first three changes were measured only together.

**The head start** runs the lookup on the known state while the log's end is confirmed. The obvious design returns that answer if
nothing has changed. But at 6.7 commits a second something usually has, and deciding that a commit cannot affect an answer would
be a second rule of liveness. So the early answer is always thrown away. The two runs share only reads of immutable bytes, and
the real one is the same code as ever. We had feared that this doubles a cold server's reads; sharing loads in flight avoids that.

**Runs that the tail stands in for.** A record key that the tail lacks cannot be in a run of unsettled commits. Those are most
runs, and the newest, so the least likely to be cached. Leaving them out also ended the scans of stragglers' files.

**Overtaking.** One confirmation at a time makes a read wait for up to two. Now a read that has waited 10 ms starts its own.
An overtaker that finds a checkpoint or much log to load gives way, or five threads would load a large table at once.

## The collapse of cold servers

We blamed the disk cache's fills, 1.4 MB for each lookup, and expected that fewer would help. But a MiB costs MinIO little more
than a page, since it reads a MiB either way, and the fills are the only thing that ends the misses. They were starving: eight for
each server, among as many reads as 512 lookups could start.

Three servers of 2 cores, a MinIO that shares 2 cores with the worker, 50 million rows, and 1,000 uniform keys a second. The files of
the disk caches were deleted a second into a window of 20 s, so the code was warm. One run each.

| | Lookups begun in the window, of 20,000 | p50 | Back under 150 ms |
| --- | ---: | ---: | --- |
| As it was | 4,129 | 15.5 s | Not in the window |
| 64 fills at once in place of 8 | 5,383 | 10.7 s | Not in the window |
| **A queue for misses** | 20,001 | 0.3 s | After 11 s |

Without the queue the servers spent 28 ms of CPU on each lookup, and with it 5. A fixed bound cannot suit both this MinIO and S3,
where a postcode's fetches want hundreds of reads at once, so `MissGate` follows the store's latency. A miss that has waited asks
the cache again. Lookups still wait for seconds while the caches fill: nothing makes a store of 2 cores answer 5,000 reads a second.

## Warm lookups on MinIO

MinIO now carries 5,000 lookups a second, where `dcafee3` fell behind (p50 109 to 334 ms). But the p50 is 7 ms and the p99 at best 19,
against a goal of 10. The limit is the confirmation. A server makes about 330 a second, so each takes 3 ms, and a read waits for one and a half
before it starts. The hops to other servers' caches bring the CPU to 1.5 ms a lookup, against 0.7 on a folder, so that
three servers of 4 cores have little to spare.

| Option | Result |
| --- | --- |
| Overtake after 0.5 ms, and always take a head start | Built. It saturated the servers: p50 142 and 2,233 ms, against 13 and 9.5 just before. The host was short of CPU in both runs, and more so in this one. |
| Read the slot and the boundary at the same time | Wrong: the boundary could be read before it is raised, and the slot after it is deleted. |
| Ask the sequencer, which holds a lease | No request to the store, but a right answer would rest on clocks. Not built. |
