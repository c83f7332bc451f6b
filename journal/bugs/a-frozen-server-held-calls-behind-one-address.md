# Behind one address, a frozen server held calls without end

**Found by** an outside test of clients. Behind a TCP balancer, a scan and 4 of 12 writers hung for as long as one server stayed frozen.

**Cause.** A lengthy call has no time limit while its *address* answers probes, and healthy servers answered them.

| Option | Verdict |
| --- | --- |
| End a call that gets no byte within its patience | Would end every long `compact`, `verify` or import. |
| Send `102 Processing` | Says nothing in the middle of a reply, and some proxies take it for the reply. |
| Probe until the balancer picks the same server | Misses too often with many servers, and never finds one that the balancer has taken out. |
| **Ask any server whether some server has the call** | Taken. |

**Fix.** Each attempt has an id in `Tidemark-Call`. After a second with no progress the client asks `GET /v1/calls`, and that server asks the others. If none has the call and a server is silent, the client
drops its idle connections and sends the call again. With no silent server the call may be queued in a proxy, so it gets its whole patience. The question carries the ids in the same header, so a proxy that drops that
header gets no answer either. A live server of 0.3.0 is taken to have the call.

**Cost.** A header on each request. While calls wait for over a second, each client asks up to two and a half times a second, and the server asks its peers unless it has all of them. The outside script's scan went on after 5 s.

**Tests.** `OneAddressTest` and `RunningCallsTest`.

**Left.** Iceberg clients and `curl` have only their own time limits.
