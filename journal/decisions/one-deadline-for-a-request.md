# One deadline for a request

## The problem

A burst of 20 s left a server useless for minutes, and a scan could outlast its client with no answer. Each wait had its own clock, and only `betweenSteps` looked for the caller, and only until the reply had begun.

## The design

A `Deadline` passes when the caller has left, or when the request has stood in line for a minute in all. `Scheduler` has three waits that obey it: `awaitWhileWanted` for work in progress, `awaitInLine` for a queue, and `backOff` between tries. Each looks for the caller four times a second. With no deadline they are the plain waits, so background work and the simulation are as before.

Threads of `fork` and `map` share the deadline. Those of `start`, `after` and `forAll` have none. A load in `ReadCache` ends with the request that began it, and one of those who wait takes it over. A tail's load and a confirmation of the log run `forAll`, since a long one might otherwise never be whole.

## Options

Only the chosen ones were built, so the others are judged by reading.

| Question | Option | Outcome |
| --- | --- | --- |
| Which waits throw | Every `await` and `sleep` | Nobody could forget. But each queue of permits would leak one at a throw, and a probe that a request had forked would report a sound store or sequencer as failed. |
| | Three named waits | Chosen. A forgotten wait only ends late. |
| What the time limit counts | Time since arrival | A count of a huge table sends nothing for minutes, and would fail at its first retry. |
| | Time in line, renewed by rows sent or a second of CPU | Chosen |
| When a lookup is refused | On reaching its turn after 5 s | That was the old rule. The refusal itself took seconds. |
| | At arrival, if the first in line has waited 2 s | Chosen. Those who were let in are served, or leave with their callers. |
| A repeat of a commit | It shares the running copy's future | The rules for late copies would need a second proof. |
| | It waits, and then enters as any late copy | Chosen, for commits with files or many keys. A small repeat may still overtake a slow read. |
| A commit whose callers have left | Stop it at its next step | Behind a proxy with a time-out of a minute, a long import would start again for ever. |
| | Stop it only while it waits for memory | Chosen. That is before any record, so it is all or nothing. |
| How the sequencer hears of that | The forwarding server closes its connection | It does that at its own time-out too, after which the client repeats. |
| | `WithdrawCommit`, at level 7 | Chosen |

**A wrong guess.** We expected the deadline alone to mend `history/91`. It did not: 0 of 12 scans ended, as before, since each got on a little and so renewed its minute. [They now take turns](../bugs/scans-of-a-stored-tail-outlasted-their-callers.md).

## What went, and what stays

These are deleted: the minute of `Exchange`, `ResumingRows` and `FileEntries`, the 5 s of `ReadRoutes`, the polls of `StoredTail`, `RollingTail` and `BoardReadWorkers`, and the check of `CommitMemory` for a copy that had lost its race. `ResumingRows` and `FileEntries` also run in workers' tasks, which have no deadline, so they still count to the same constant.

These stay:

- A read that has sent nothing gets 503 after half a second without room, so that its client tries another server.
- A queue for memory that stands still for 30 s fails its waiters, which breaks circles in background work too.
- `Follower` and `SourceView` give the catalog 10 s. They run for all reads, and their error names the cause.
- Uploads, deletions and upkeep have no deadline.
- A burst of large lookups is let in, and shares the cores evenly, so most of its callers may time out.

## Cost

A request allocates one object more, and a wait of over 250 ms wakes that often. Lookups were not timed by turns.
