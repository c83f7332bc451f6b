# Thousands of half-sent requests that closed together stalled `/health`

- **Found by** a tester of operators' tools: 8,000 connections gave over 4,600 threads, and `/health` took over 4 s.
- **Cause:** Jetty treats the end of a connection within a head as a bad request, and makes its 400 on a new thread outside the pool. The pool's size, which was suspected, played no part.
- **Fix:** such a connection is just closed. `/health` then took 0.1 s, with 777 threads against 551 for idle connections.
- **Cost:** the fix extends a class of Jetty's `internal` package, which an upgrade may change.
- **Test:** `HttpServerTest.noErrorIsMadeForClientsThatLeaveWithinTheirRequestsHead`, which failed without the fix. A first version that only looked for the reply passed without it, since the 400 never reached the client.
