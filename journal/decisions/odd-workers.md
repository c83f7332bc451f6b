# A failure may be the worker's own

## The problem

One worker in four could fail an index for good. Without the mount of the imported folder it called a file missing, and
the build believed it. Out of memory, it had the only free slot, and so took the same task again until the tries were used up. On
another version it could not decode a task, which counted as invalid input. And three unexplained errors failed a build
even if they were hours apart.

The simulation's workers were all alike, and its faults came and went. No fault belonged to one worker for good.

## Options

| Option | Verdict |
| --- | --- |
| A second worker confirms | Two workers on one machine lack the same mount. |
| Any fixed number confirms | Odd workers fail at once and so always have free slots: a failed task goes from one of them to the next. With 50 of them, any small number is reached. |
| Every worker confirms | Right, but real damage would tour 1,000 workers. |
| Every worker, or eight that have done other tasks of the same job | Chosen |
| The server runs the task as the last witness | A task that exhausts a worker's heap would then kill the sequencer. |

"Every worker" means those who are there, and the odd one may be alone while the others restart. So two more checks stand behind it:

- The server looks at each object that a worker calls missing. That is one request, and serves every kind of job.
- Before a build fails on a data file, the sequencer reads that file's indexed columns. If it can, the build waits.

Other errors fail a build only if they repeat with no progress, for a minute if they are unexplained.

A worker that is set aside is asked last, and not never. We first meant to leave it out, but each of two tables may have
a folder that only the other's odd worker sees. The same rule then gives all workers their tasks back when all are set aside.

## What is left

A worker that is alone is believed by jobs other than builds when it says that a file is corrupt or changed. They leave the file
for later, and a requested compaction reports the worker's error.

A worker that hangs is outrun by copies of its tasks. It is set aside once another has done one of them and it has itself finished nothing for a minute. One stuck task alone
would have sidelined a sound worker for good. A task that is bound to one worker has no copies, so hanging on that alone is not noticed.

## In the simulation

A fifth of the seeds have one more worker, which stays odd after the faults heal. The three checks each have a mutation. The
server's look was the hardest to catch, at seed 445: it takes a user's request that meets the odd worker alone.
