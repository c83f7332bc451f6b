# The timeline lives on the object store

## Problem

200 writers commit 6.7 times a second, and at peak 67. Commits need one order, a build needs two moments at which it
holds still, and a node may come back with an old or empty disk. Where does the order live?

## Options

The store figures come from a spike that preceded the code (MinIO 2025-01-20 on loopback).

| Option | Numbers | Verdict |
| --- | --- | --- |
| Every writer races for the next object, as in Delta | A conditional put takes 5-7 ms on MinIO and tens of ms on S3, and a loser waited 30 ms at the median among 32 racers. At 30 ms a slot, 33 commits a second is the ceiling even with no loser. | Below the peak rate. Not built. |
| Raft on the servers' disks | An fsync is about 0.3 ms here, so it is the fastest. But a disk restored from yesterday breaks Raft's assumptions, three servers become a minimum, and there are two durable systems to back up. | Not built. |
| An outside database | The same second system, run by the customer. | Not built. |
| **One sequencer, group commit, put-if-absent** | One put and one miss for a whole batch. Writing a 9,000-row part takes far longer than either. | Chosen. |

## What follows from it

- **Trimming the log reopens old slots.** A paused sequencer can win a deleted slot and believe that it leads. Hence the
  boundary, checked after each put. Boundaries are numbered and never deleted, so the check is one miss on the next
  number and not a listing. They cost one tiny object per checkpoint, for good.
- **Fresh reads cost two misses**, one for the slot and one for the boundary, in that order. They are shared between
  concurrent reads. A lease would save them, but would trust clocks.
- **Following by polling the store** would cost every server about ten requests a second for each idle table. The
  liveness ping carries the sequencer's instant in its reply, so followers read the log only when it has grown. The same
  number lets a follower tell a lost last slot from the log's end.
- **Bulk lists stay in the record.** The starting design put an import's file list in an object of its own. Applying it
  under the lock costs the same either way, and a second kind of object needs its own cleanup and damage rules.
- **A record is its own request.** Each kind has `decide` and `apply` in one file. Separate request and record types
  would have been the same fields twice.
