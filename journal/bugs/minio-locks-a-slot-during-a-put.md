# MinIO locks a slot while a put's body is on its way

**Found by** an outside test of stores (`stores/01` and `02`). It is [fixed](#a-draft-goes-ahead-of-each-slot), except for the first and last slots of a term.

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

## A draft goes ahead of each slot

A stalled put may still land, so nobody may give its slot to another batch. But anybody may decide it for the *same* batch, and a slot's copy already does that. What a successor lacked was the batch.

- On MinIO the sequencer first puts the batch as a draft, with no condition and so with no lock. The slot follows, and then its copy, so at most one of them is locked.
- If the slot's put stalls, the sequencer marks a hole, puts the copy, and goes on. A successor that finds the slot locked does the same with the draft. That is no different from the sequencer's own copy landing late.
- A read of a locked name asks a listing after 200 ms, which shows that it is absent.

Drafts are ordinary objects beside the copies, so every trim lists and deletes them. Three rules came from reasoning about what could go wrong, and the first has [since gone](#a-second-stalled-put).

| Rule | Reason |
| --- | --- |
| An earlier hole is filled before the next is made | A reader looks only twice, so two holes could give a stale read. |
| A trim first fills the holes, and so waits for the lock | Or the stalled put would land after a purge, with erased values. |
| No draft is used in the first takeover after a restore | Its instants may have gone to another batch. |

I looked for a way with one round trip and found none. An acknowledgement needs a condition that comes with the body, which locks, or after it. An arbiter with no body would take two, but every reader would need a new format.

**Result.** The locked steps of `stores/01` took 469 to 582 ms on a crowded machine. In `stores/02` the other server committed after 2.5 s, and looked up after 0.4 s.

**Cost.** On MinIO at feature level 5 a slot takes three puts in turn, where it took two side by side, and the log takes half as much room again between trims. Other stores are written as before.

I first left a successor's hole for the next trim to fill. A tester of the fix showed that the runbook's step for a lost slot then deleted the hole's only copy. Each term now fills it once the lock has gone (`aHoleIsFilledOnceItsLockHasGone`).

**What is left.** A fence has rivals, so its slot cannot be decided for it (`known-bugs/stores/70`). A step also still lasts as long as a stall of the whole store.

**Tests.** `StalledPutTest`, `WrappersTest.aListingAnswersForANameThatAStalledPutHasLocked`, and a quarter of the random seeds. The mutations are `every-hole`, `hole-won` and `hole-filled`.
The oracle had refused any slot after one with only a copy. On a store that locks names it now allows those that are marked, and checks what lands in them.

## A second stalled put

That tester also stopped commits for 26 s with two stalled puts, 3 s apart. The second hole had to wait until the first was filled, and so for its lock.

**Fix.** The rule of one hole served only readers, so they now cross any number. If a second reading also ends at a slot with a copy, the reader looks for that slot's mark, and reads again for as long as it finds one. A slot that was absent after its commit had been acknowledged always has that mark. Only a trim deletes it, so the reader asks the boundary after the mark.
Reading until no copy is ahead would be simpler, but might never end under a busy writer.

**Result.** Both commits of that script took 0.5 s. Holes need feature level 5, so no earlier release meets one.

**Cost.** Two more `HEAD`s for a reading that is overtaken twice, on stores other than AWS.

**Tests.** `StalledPutTest.severalStallsInARowHoldNoCommitAndHideNoneFromAReader` and `aSuccessorGoesOnPastTwoStalls`. The oracle had refused a second hole, which was the old rule itself. It still demands each hole's mark and bytes, and judges every read.

## Stalls that are left

An outside test of that fix, with a proxy before MinIO, found four more. We have not tried to fix them, and each has a script in `known-bugs/`.

| Script | What stalls | What happens | Cause |
| --- | --- | --- | --- |
| `stores/93` | A slot, and then its copy | Commits stop for 31 s. | Both names are locked, so nothing can decide the slot. |
| `stores/96` | A draft, and 3 s later a slot whose server is lost | The table stops for 29 s. | `putDraft` writes no draft while the last is open, so the successor has no batch. |
| `stores/94` | The draft and the slot of a build's plan | That locked step takes 1.3 to 2.8 s. | `SlotWriter` takes three times its wait of 300 ms for the draft as the limit of a stall, and looks only after 300, 900 and 2,100 ms. |
| `stores/95` | A slot, 20 bytes before its end | A purge has not ended, or gets 503, after about 75 s. | MinIO does not end that put after 30 s, and the trim waits for its lock. The proxy keeps its connection open, so a lost machine may be dropped sooner. |

So we had struck a second stalled put from the known issues too soon.

From level 6 on, [the log by terms](../decisions/the-log-by-terms.md) ends all four, and `stores/70`. The tests of this page are now in `NumberedStallsTest`.
