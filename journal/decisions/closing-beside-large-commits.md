# Closing beside large commits

## The problem

The final check needs an instant with no debt. If stragglers commit more often than one payment takes, there is none. Closing
had the sequencer index such commits on their way in, but skipped those above `small_run_rows` to protect itself. So steady large commits
kept a build open for ever. Every writer of a followed table is such a straggler.

The simulation could not see it: its users stop before it checks that builds end, and its burst of stragglers had 40 commits.
It checked that a build ends after the load, and never under it. `ClosingTest` now does, and fails with the closing taken out.

## Options

| Option | Verdict |
| --- | --- |
| Ready once the debt up to some instant is paid | Exact, since lookups read debt. But the protocol says that the final check covers every commit. |
| The sequencer indexes commits of any size | Heavy work where commits are decided. |
| Stragglers wait until the debt is paid | The simplest. But a small commit then waits for the largest one's indexing, and on a slow store for three puts as well. |
| Workers index each straggler, which waits for that or for the index to be ready | Chosen. It is the previous option wherever that is quicker, and for records that can carry no entries. |

A commit waits at most 0.8 s at first. One that waits in vain goes in as debt and ends that try at once, so lost workers
delay only the commits of that moment. Where a worker needs over a second for one commit, and such commits overlap,
the choice is between a longer wait and a build that waits for a gap.

Release 0.2.0 chose the wait, and doubled it with each try, up to 10 s. That broke the promise that writers are blocked for under a second, whereas
a build is allowed to be late. So the limit now stays at `closing_wait_millis`, and an operator who prefers the index raises it. `ClosingTest` has both cases,
with 2 s to index each commit. The wait of a followed snapshot still doubles, since the source's writers do not feel it.

## What failed

All three showed in a scripted run in which debt came faster than two workers could pay it.

- The commits' tasks and the payment shared a lane, and the commits went first. They starved the payment that they were waiting for. It now uses the build's lane.
- Tasks that go ahead of a lane's queue were served newest first, so under a steady stream the oldest commit timed out. They are now served in order.
- The background payer and the build paid the same files side by side. After the backfill only the build pays.

That run was first given 10 simulated seconds, which is less than its backlog takes. It has 30, and no commit may wait for one.

On a local cluster with `small_run_rows` at 100, four writers registered files of 200 rows with no pause. Two builds ended in 3.6 and 3.3 s,
and 113 commits waited, 33 ms at most. The old code ended too in that run, with a gap by luck, so it shows only the cost.

## Waiting for state

Each index had three threads that looked for work twice a second, and each waiting job looked every 50 or 250 ms. The sequencer now
raises a signal after each batch, a job runs only while a cheap test of the state says that it is due, and loops hold no thread between steps.
One thread for each table that waits for the next state would wake for every commit, so the tests run on the sequencer's thread, after its replies.

With eight idle tables of two indexes each, a server went from 162 threads to 76. Its wake-ups fell only from 269 to 240 a second, by
the kernel's count of voluntary switches in one run of 10 s. The loops that still tick (following, warming, packing and settling) now pass
through a timer and a pool, which we take to be the reason. Indexes add none, which `IdleTableTest` checks.
