# Serving HTTP: one thread a request, replies that cannot end by accident, and memory in pools

All figures here come from a 32-core machine that other work kept at a load of 40 to 90. They rank options and are not
product figures.

## The server

The engine blocks, so each request gets a platform thread from Jetty, and routes are Jetty's core handlers with no servlet
layer. No other server was measured. With 8 connections, `wrk` got 16,000 to 20,000 replies a second from `/health` at a median
of 0.3 ms. In a profile of repeated point lookups, Jetty, routing and JSON took about a fifth of the samples, and decompressing
pages a third.

A server took 3.4 to 3.8 s to start on four of those cores with ZGC, and 2.2 and 2.9 s with G1. Servers use ZGC all the same,
because they start seldom and their pauses land in commit p99. A class archive for each role would shorten this and has not
been tried.

## A reply that fails half-way

CSV and JSON Lines have no end mark, so only HTTP's last chunk can say that they are whole. There are three ways to send it,
or seem to, by accident:

- A `try`-with-resources closes the stream while an exception passes. So closing a reply does nothing, and only the
  dispatcher completes one, after the route has returned.
- A client that sends `Connection: close`, as Python's `urllib` does, may be sent a body that simply ends with the connection.
  Streamed replies therefore ask for chunks explicitly.
- HTTP/1.0 has no chunks. Streamed replies are refused there.

The first 256 KiB are held back, so most failures are still ordinary errors that name their cause. A lookup gives that up after
20 ms, for the sake of an early first row.

## Calls between nodes

The first transport (`bd4e9aa`) used the JDK's client, to save a dependency. It hands each call to a selector thread and back.
An echo of 300 bytes on loopback, 15,000 calls a round, with both ends on four cores:

| Client | Median, last three rounds | p99 | CPU a call, both ends |
| --- | --- | --- | --- |
| JDK, `sendAsync` and a timed `get` | 357-426 µs | 3.5-4.1 ms | 490-790 µs |
| Apache HttpClient 5, blocking | 54-59 µs | 0.16-0.23 ms | 60-90 µs |

Every hand-off waits for a core, which is scarcest during a build. Apache's client was already there for S3, so it won. Its
socket time-outs do not cover a write to a frozen peer, so a timer cancels the whole call.

## Overload

The test was 25 s of 60 slow JSON scans, 30 Parquet scans, 150 lookups of every postcode, 60 counts and 40 uploads of 200,000
rows, against one server with a 2 GiB heap.

| Guard | Result |
| --- | --- |
| A limit on requests of each kind; memory claimed for bodies, scans, and lookups once they pass 1,024 rows | Out of memory in 3 s |
| Also 20 MiB claimed before any search of a range | No failure in two runs; point lookups and `/health` all answered |

The wrong guess was that a lookup is small until it has returned many rows. It reads up to 16 MiB of index blocks before its
first. Three pools in place of one keep slow readers from starving uploads and short searches.

The 503s came after a median of 0.7 and 1.0 s in those runs, of which 0.5 s is the wait for memory. That wait lets a burst of
short requests through, where refusing at once would fail most of it.

The same test showed that a refused upload never saw its 503: the client was still sending, and got a reset. The server now
replies first and then discards the rest of the body without holding a thread.

## Low priority for local workers

`cluster up` first gave each node a session of its own, and each worker's session its niceness. That
[made commits slow](yielding-to-ingest.md#sessions), so nodes now get only a process group.
