# Dead lookups held a server

**Found by** a tester, with `limits/01` and `queries/10`. After a burst of 20 s, some 370 lookups whose callers had left kept a server useless for over three minutes. A filtering scan that had sent some rows ran on to its table's end.

**Cause.** A large request slept off its price in one piece, and looked for its caller only afterwards. The sleepers raised the price for everyone. A reply that had begun counted as wanted until a write failed.

**Fix.** That sleep obeys [the deadline](../decisions/one-deadline-for-a-request.md), and a request that has left no longer counts. The connection is looked at also once the reply has begun. If that look takes the start of a pipelined request, the connection closes after the reply.

**Tests.** `DeadlineTest` and `CpuShareTest` hold the budget of one second on a manual clock. `HttpServerTest` and `LeavingCallersTest` close real connections. They were not run without the fix. Both scripts pass.

**Cost.** A client that half closes its connection now loses a slow reply that has begun too.
