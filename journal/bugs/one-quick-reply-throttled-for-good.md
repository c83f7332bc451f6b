# One quick reply throttled a worker for good

## The problem

Two builds on wide Spark files, on MinIO with S3's delay, took 8.8 s with no ingest and 298 s beside it. `tidemark_store_limit` fell from 16 to 1 and stayed there until the worker was restarted.

`EndpointLimit` tells a nearby store from a distant one by the quickest size of request, and gives a nearby one a ceiling of one request for each ten commits a second. It took that minimum over
every size, also one with a single sample, and kept it for ever. A store with a median of 30 ms and a p99 of 150 ms answers one request in five in under 17 ms. So each new size of request was
a one-in-five chance of being throttled for good. No benchmark saw it, because narrow files have few sizes of request, and most ran on a quick store.

## The options

| | Result |
| --- | --- |
| Count only sizes with 32 samples | Ends the case above: the same builds took 12 to 20 s. The mean of 32 logarithms has a deviation of 0.12, and 17 ms is 4.6 of those away. But a true quick spell, such as a gateway's cache that hits for a while, still lasted for ever. |
| Also let the minimum age | It came straight back, from a size that was never asked for again and kept its old figure. |
| Also forget sizes that were not seen for five minutes | It took ten minutes, since the old size went on confirming the minimum until it was forgotten. |
| **Also let only a reply's own size confirm the minimum** | Five minutes. Chosen. |
| A memory of seconds | Not tried. The minimum is there so that a nearby store does not pass for a distant one while a busy worker slows its own requests, and builds last longer than seconds. |

## The other estimates

- `MissGate` takes its baseline from 32 samples, and raises it while the gate is at its narrowest.
- `HedgeDelay` moves by at most a tenth for each reply, in both directions, between fixed bounds.
- `BusyShare` and `WritesInFlight` decay within seconds.
- `Distance` is a constant for each kind of store, and no estimate.

The limit still settles near 15 requests at a distant store, whatever the worker's size. That is a matter of its design, and not of this fault.
