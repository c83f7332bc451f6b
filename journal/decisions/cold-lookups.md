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

**The head start** runs the lookup on the known state while the log's end is confirmed. Deciding that a commit cannot affect an answer would
be a second rule of liveness, so the early answer stands only if the confirmed state is the very same one. On a slow store it seldom is, and the two runs share only
reads of immutable bytes. At first the early answer was always thrown away, on another thread, which doubled the CPU on a fast store. Now it runs on the lookup's own.
We had feared that it doubles a cold server's reads; sharing loads in flight avoids that.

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

## Servers that stayed slow

On fresh machines an overloaded server had 3,300 runnable threads, which left its compiler next to no CPU, so its code stayed interpreted and it stayed overloaded. `CpuPermits` lets two lookups for each
core compute at once. A bound on requests would not do, because lookups mostly wait for the store. On MinIO, with the head start and hedging of the same change, the p99 of the first 20 s fell
from 1.9, 2.1 and 18 s (`cd2cde9`) to 0.8, 0.8 and 0.9 s (`a615629`). One later start, at `02a2c38`, still took 15 s.

The changes bought nothing on a warm folder store. By turns with `cd2cde9`, three runs each:

| | `cd2cde9` | After |
| --- | ---: | ---: |
| `billion` (`3017e24`): p99 of nine windows, median and range | 3.8 (3.0 to 5.3) | 4.0 (3.4 to 5.6) |
| The longest lookup when the sequencer freezes, s | 1.3 to 1.5 | 1.6 to 1.9 |
| `wide` (`b1c0f7a`): p99 of the worse window | 12 to 27 | 14 to 23 |

A freeze is felt for a second or two longer than before. We have not found why.

## Warm lookups on MinIO

The goal is a p99 of 10 ms at 5,000 a second, and it is missed. A confirmation is two requests in a row. A server makes about 370 a second, so each takes 2.7 ms, and a read
waits for one and a half. In a profile those requests took 31% of a server's CPU, and the 2% of lookups that met a new commit then waited 5 ms more for its keys.
Each pair below ran by turns, three times, on an idle machine of 32 vCPUs:

| `lookups.sh minio` | p50 | p99 between rounds of upkeep | p99 with a round | CPU ms |
| --- | ---: | ---: | ---: | ---: |
| `cd2cde9` | 5.9 to 7.4 | 16 to 18, and once 213 | 44 to 68 (the first) | 1.3 to 1.5 |
| `a615629`: a head start that is kept, slots hedged sooner, turns | 5.0 to 7.1 | 13 to 24 | 28 to 139 (the first) | 1.4 to 1.7 |
| **`02a2c38`: and copies of blocks, on disks of 12 GiB; keys read during the confirmation** | 4.8 to 6.1 | 12 to 18 | 24 to 36 (the second) | 1.1 to 1.3 |
| The same, with reads past the SDK's pipeline | 3.3 to 4.6 | 8.6 to 15 | 14 to 25 (the second) | 1.0 to 1.3 |

So the changes that we kept gain little in a warm p99: the median of one window went from 16.5 to 15.7 and then 14.0.

**Reads past the SDK's pipeline** were the best single change: that median fell to 9.6, and the p99 of starting servers from 1.3 s to 0.6. The first attempt
used only the SDK's signer and connections, and anything but a plain answer was repeated through the SDK. We dropped it all the same. It is a second way to send a request with a fallback around it, in the
code on which freshness rests. It cannot serve AWS itself, where only the SDK finds a bucket's host and region, and where 30 ms a request hide the gain. And half the windows
still missed the goal. The run was of `6b76b0b`'s code on `02a2c38`; `3017e24` is a tidier form.

**Copies.** A hop to a block's keeper cost 0.3 ms of CPU a lookup. Copying while the disk has room would help only a new server, since ingest fills any disk in time. So a block
is copied after eight requests within a window of half the disk, which a table too large for one disk seldom reaches. The copy comes from the keeper, so the store sees none of it.

**Rounds of upkeep** are the larger miss. On two servers of 2 cores, the p99 of a second rose from 10 to between 40 and 460 for ten seconds of every 75. A profile of the first round
showed lookups waiting for new vectors and runs, and the compiler taking a quarter of a core. Loading a round's outputs before they are needed is untried.

| Option | Result |
| --- | --- |
| Overtake after 0.5 ms, and always take a head start | Built. It saturated the servers: p50 142 and 2,233 ms, against 13 and 9.5 just before. The host was short of CPU in both runs, and more so in this one. |
| Confirm without hedging, to save four changes of thread | Built on top of the direct reads, and run on two small machines. p50 fell by 0.4 and 0.6 ms, but p99 rose from 12 and 13 to 13 and 18. |
| Read the slot and the boundary at the same time | Wrong: the boundary could be read before it is raised, and the slot after it is deleted. |
| Ask the sequencer, which holds a lease | No request to the store, but a right answer would rest on clocks. Not built. |

## As built

| Measure | Rule |
| --- | --- |
| A head start | While confirming the log's end takes over 0.3 ms, a lookup of one value begins on the state that is known already. If the confirmed state is another, it runs again, and only its reads are kept. |
| Fewer requests in a row | A new commit's keys are read while the log's end is still being confirmed. A footer comes with its page indexes, a file of up to 512 KiB comes whole, and a lone row is fetched beside its file's vector. |
| Hashes from the sequencer | Every lookup needs the hashes of each new commit's keys, so one slow store would hold up all. The sequencer has read them, and keeps the last 16 MiB. A server that gets none from it within 200 ms reads the store. |
| Hedging | A read that is slower than nine in ten is sent a second time, and the first answer wins. |
| A queue for misses | A server sends 4 to 384 misses of the disk cache to each bucket at once: fewer while they take three times as long as they do unloaded. Large answers get a quarter of the places while point lookups wait. |
