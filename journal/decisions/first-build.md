# A fresh worker's first build

On a fresh cluster, 20 million rows took 1.9 s and a later build 0.7 s.
The compiler's threads were only a sixth of the worker's samples. Most were in our own loops, running as code that is still being
profiled. My explanation, which I did not isolate, is that eight slots all write to the same profile counters, and leave the compiler few cores.

I tried twelve remedies with `bench build --quiet --rows 20000000`, four at a time on 8 cores each of an otherwise idle 32-core AMD EPYC
virtual machine. The scripts are in `exp/` at `2c8643f`. Figures are seconds, the median and range of six fresh clusters. Postcodes are built second.

| Remedy | `shipment_id` | Postcodes |
| --- | --- | --- |
| None | 1.95 (1.80-2.04) | 1.59 (1.37-1.70) |
| **Ten rounds of small builds on one thread, while the worker starts** | 1.22 (1.09-1.27) | 0.93 (0.83-0.98) |
| Thirty rounds | 1.19 (1.06-1.24) | 0.89 (0.84-0.93) |
| JDK 25's ahead-of-time cache with profiles, on the worker | 1.48 (1.44-1.58) | 1.17 (0.96-1.28) |
| The cache on the worker and the server | 1.39 (1.18-1.51) | 1.18 (1.13-1.25) |
| Ten rounds, and the cache on the server | 1.17 (1.03-1.28) | 0.91 (0.85-1.00) |
| Ten rounds, and the cache on both | 1.02 (1.00-1.20) | 0.89 (0.84-0.92) |
| The same with a pre-touched heap | 1.05 (0.92-1.11) | 0.83 (0.79-0.90) |
| A pre-touched heap alone | 1.92 (1.59-2.15) | 1.54 (1.29-1.66) |
| No first compiler on the worker | 1.98 (1.81-2.23) | 1.43 (1.21-1.56) |
| Lower thresholds and eight compiler threads | 1.92 (1.79-2.30) | 1.45 (1.30-1.57) |
| Only the first compiler on the server | 1.85 (1.60-2.03) | 1.49 (1.27-1.72) |

I expected the cache to win, since it was trained on this very benchmark. But it holds profiles and no code, so the compiler still does all its work
during the build. The warm-up does that work while the process is waiting for its own classes and for a server. The cluster was up after 2.6 s with or
without it. It needs no file, no training run and no matching JVM options, so it is the one that stayed, as `WarmUp`. A worker with one slot skips it,
having neither a spare core nor slots that contend.

On top of the warm-up the cache saves 0.2 s, once. That is not worth 100 MB and half a minute of training for each installation and each JDK update.

## A server's start

A server's start has no hot spot: it loads some 4,000 classes. These are seconds of its main thread, on a busy machine, one to three runs each:

| | ZGC, as servers run | Parallel collector |
| --- | --- | --- |
| As it was | 2.3 to 2.5 | 1.5 |
| A class archive | 1.9 to 2.1 | |
| The ahead-of-time cache | 1.9 to 2.0 | 0.65 |
| **The store's client, the HTTP client and the settings made on threads of their own** | 1.7 to 1.9 | |

The cache more than halves the start under the parallel collector and does little under ZGC, for which JDK 25 archives no heap objects. Servers need
ZGC for their latency, so the question is worth asking again on a later JDK. `bin/tidemark` passes `-XX:AOTCache` on from `TIDEMARK_JAVA_OPTS`.
