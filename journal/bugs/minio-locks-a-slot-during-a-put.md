# MinIO locks a slot while a put's body is on its way

**Found by** an outside test of stores (`stores/01` and `stores/02`). One stalled put held a locked step for 4 s, and a sequencer that was lost in the middle of one stopped its table for 30 s.

**Cause.** MinIO locks the key of a conditional put before it reads the body. If the sender is cut off in between, every GET, HEAD and put of that key waits until MinIO drops the connection, after 30 s. The fence needs that very key.

These were tried on MinIO 2025-01-20, with a Python client on a busy machine:

| Attempt | Result |
| --- | --- |
| Put the body elsewhere, and copy it with `If-None-Match` | MinIO ignores the condition, and overwrote the object. |
| Send the record in headers, with no body | Refused at 3,000 bytes, and 0.3.0 could not read it. |
| A multipart upload that is completed with `If-None-Match` | No stall locks the key, and 200 races each had one winner. But a slot takes three requests: 22 ms against 7.6 ms. |
| `MINIO_IDLE_TIMEOUT=2s` on the MinIO server | In `stores/02`, lookups went on after 2.2 s and commits after 3.6 s. It was not tried under load. |

The multipart upload would end the stall, and at first was not built. The log's safety would rest on a second condition that each store and version must be found to honour. Every commit and locked step would wait for three requests, where the
failover check has little room to spare, to save 30 s after a cut between two packets.

Two more were only reasoned about:

- A listing is not blocked, so reads could find the log's end by one. Every read would need a hand-over between threads, and commits would still wait.
- A new sequencer could raise the boundary past the slot and go on from a checkpoint. A crash between the two would leave a log that every release calls damaged.

## The fix

Acknowledging a commit on its copy alone would not do, since a real cut stalls both puts. So the multipart upload was built after all, in `ConditionalPuts`, for the names that other servers ask for before they exist: slots, copies, claims, boundaries and the panel.

A starting server uses it only if the store's replies are MinIO's, and each of 24 races between two completions and a plain put has one winner whose bytes stay. Earlier releases make plain puts, and read these objects like any other.
On MinIO 2025-01-20, 800 such races each had one winner. In 400 races of a completion with an abort, the object was whole or absent. Still, an upload whose completion got no answer is left to cleanup, which now also looks among the copies.

The locked steps of `stores/01` took 383 to 472 ms, and the other server of `stores/02` committed after 1.8 s.

**Cost.** On MinIO a slot and its copy take three requests each, so a commit of parts takes four round trips, where the budget is two. One writer's commits took 24 ms at the median and 73 ms at p99, against 18 and 20 ms, and 38 and 43 ms, in two runs before. Each run had 300 commits on three cores of a busy machine. A server's start takes about 230 more requests. Other stores are written as before.

**What is left.** A put of a table's name in the catalog that is cut off still locks that name for 30 s.

**Test.** `S3StoreTest.aSlotsBodyGoesAheadOfItsConditionOnlyIfThatIsHonoured`, also with a link that drops the condition.
