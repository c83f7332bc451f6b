# Messages were in no account

**Found by** a review of the design. A node took 8,192 messages of 512 MiB at once, and a worker made any number of replies of 64 MiB.

**Fix.** `MessageBody` reads the first 20 bytes, which name the kind in every release, and claims four times the length before it reads on. Forwarded commands have `FORWARDS`, and all else `MESSAGES`. With one account, a forwarded import would hold what its workers' reports need. A header for the kind would have left out the nodes of 0.6.0.
A reply of pieces claims its bytes in `MESSAGES` before it is made. A message waits 2 s for room, and then its sender hears `unavailable`. One of over an eighth of the heap is refused, and a worker then reports its task as `too_large`, so that it is not run for ever.

**Tests.** Two in `HttpServerTest`, which were not run without the fix. The worker's second report has none.

**Cost.** Polls and other messages of up to 16 KiB take no lock. Larger ones take the heap's twice. The main job was not timed by turns.

**Open.** A reply that a node receives is its caller's to count. `files/92` fills a heap with open tables, and not with messages.
