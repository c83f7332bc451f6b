# MinIO locks a slot while a put's body is on its way

**Found by** an outside test of stores (`known-bugs/stores/01` and `02`). It is open.

**Cause.** MinIO locks the key of a conditional put before it reads the body. If the sender is cut off in between, every GET, HEAD and put of that key waits until MinIO drops the connection, after 30 s. The fence needs that very key.

These were tried on MinIO 2025-01-20, with a Python client on a busy machine:

| Attempt | Result |
| --- | --- |
| Put the body elsewhere, and copy it with `If-None-Match` | MinIO ignores the condition, and overwrote the object. |
| Send the record in headers, with no body | Refused at 3,000 bytes, and 0.3.0 could not read it. |
| A multipart upload that is completed with `If-None-Match` | No stall locks the key, and 200 races each had one winner. But a slot takes three requests: 22 ms against 7.6 ms. |
| `MINIO_IDLE_TIMEOUT=2s` on the MinIO server | In `stores/02`, lookups went on after 2.2 s and commits after 3.6 s. It was not tried under load. |

The multipart upload would end the stall, and was not built. The log's safety would rest on a second condition that each store and version must be found to honour. Every commit and locked step would wait for three requests, where the
failover check has little room to spare, to save 30 s after a cut between two packets. If it is built, it needs a probe of that condition, a plain put where that fails, and the history and failover checks.

Two more were only reasoned about:

- A listing is not blocked, so reads could find the log's end by one. Every read would need a hand-over between threads, and commits would still wait.
- A new sequencer could raise the boundary past the slot and go on from a checkpoint. A crash between the two would leave a log that every release calls damaged.

## The multipart upload was tried, and taken back

Commit 324b9968 built it for MinIO alone, behind a test at each start. It worked: 800 races each had one winner, the locked steps of `stores/01` took 383 to 472 ms, and the other server of `stores/02` committed after 1.8 s.
One writer's p99 rose from about 40 to 73 ms, in one run on a busy machine. A tester of the fix then found what was worse than the stall.

- A server died between a slot's part and its completion, and MinIO restarted and forgot its list of uploads. A purge then reported nothing left, while an erased value stayed on MinIO's disk.
- At 150 ms a request, the three round trips made locked steps last 1.1 s with no fault.
- By MinIO's source, each completion waits for up to 2.2 s while one node of its cluster is down. That was not run.
