# One pass for several builds

On the customer's table a build is bound by requests: 240,000 files of five row groups, and 5,500 reads a second for a prefix. `bench customer` showed 13.1 to 13.8 requests a file for the take-in and both builds. Ten were the two columns, which lie 12 KB apart.

## Who decides what is shared

| Option | Verdict |
| --- | --- |
| One durable backfill for several indexes | Not built. Abort, failure, erasure and the limit would all need a second form, and a late build could not join. |
| The first build waits a second or two for company | Not built. Every lone build would pay. |
| The sequencer holds tasks back and feeds the board slot by slot | Not built. It is a second queue beside the board's, and hides the backlog from the shares of upkeep. |
| **A task is made when a worker takes it** | Built, as `Passes`. |

Each build queues its tasks as before, and takes over the boundaries that a build with the same limit has chosen. At the lease, the task brings along every build that waits for the same files. Nothing durable changed.
The task belongs to one build. If that one is aborted or fails, or a rider's own part fails, the rider sorts the stretch alone, so all the old handling of failures applies and a broken build cannot starve a sound one.
A throttled build rides only with one of the same limit, and pays afterwards.

I had expected requests that are sent together to be planned together. They are not: alterations pass one at a time, and the client repeats the second. So the first round of tasks is always lost, and with tapering pieces that round was half of a small table.
A lone build at a distant store therefore begins with two rounds of pieces of a quarter of the size. On 120 files the builds then took 5.8 and 6.0 requests a file, of which 5 are the floor.

## The worker

Feeding two sorters from one scan would double a slot's memory, to about 740 MB for the largest pieces, and sorters that overflow the process's budget spill. So the indexes are sorted in turn, the one with the largest columns first.
Its reads bring the neighbouring chunks of the others, which `SharedReads` keeps as stored: 5 bytes a row for postcodes. What is far away, or does not fit, is read in its own turn. A column that two indexes share is fetched once but decoded twice.

A gap is read if it is at most a quarter of the usual chunk, which bounds the waste whatever the table. The builds' share of the table's bytes was 0.636%.

Files that are sorted in steps are not shared. Their chunks are of many megabytes, so requests do not bind them.

## Several fronts

Tasks in the order of file ids all ask one day's folder at once. A segment is now sorted from up to 16 fronts, each with its own taper. By arithmetic, 1.2 million reads take 218 s at one prefix's limit and 36 s at six. I did not measure this change by itself.
