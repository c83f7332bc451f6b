# A stored claim for each name

## The problem

A [read ahead of the log](reads-ahead-of-the-follower.md) gives a snapshot the instant that its record will get. A source that is put back to a backup counts again, and once in 1,024 times its next commit comes to the same name.
[The first fix](../bugs/two-snapshots-had-one-instant.md) kept the names in the sequencer's memory, and left an assumption about a sequencer that fails. A tester then [showed it with a sound sequencer](../bugs/a-read-took-silence-for-consent.md).
A named instant also [expired early](../bugs/a-named-instant-expired-with-the-order-of-its-files.md) once the source had forgotten the order of its files. Both need something that outlasts every server.

## Options

| Option | Verdict |
| --- | --- |
| Wait for the sequencer's yes | Its memory still ends with it, and reads would stop at each failover. |
| No reads ahead | It deletes about 1,200 lines, but each fresh read after a commit would wait for a record. |
| **Put the snapshot's identity under its name, if absent** | Chosen. |

Whoever first uses a name stores a claim in `tables/TABLE/names/`. It has the snapshot's id, all 64 bits of its checksum, the name before it, and a hash of each data file that it adds. So the put can go out only once the manifests are read, beside the reads of the files.

## What was harder than it looked

**The follower must not wait for its put.** MinIO locks a name while a put of it is in flight, so a reader that freezes in mid-put would hold the follower, and with it every fresh read. Our first plan was to give the name up after a moment. But a read may have won that name just before, and its instant would then expire early, which the simulation's judge does not allow.
So after 300 ms the follower records the snapshot beyond all names, and keeps the name as a *former* one. A former name stands for its snapshot only if the claim says so, which a server asks the store once. The follower therefore never claims former names, of which a snapshot may have 64.

**A read must not wait for its put either.** After 150 ms beyond its reading it also asks the follower, and takes whichever answers first. A fixed limit would have ended all reads ahead on a distant store.

**Cleanup deletes claims**, once their instants have expired. A put that was paused for that long would then succeed a second time. So a read confirms the log after its put, and requires the name to be within the horizon. We did not want a bound by the clock, which would be a new assumption.

**Two round trips hid in the store.** A put below `tables/` looks for the bucket's own claim before and after, and the budget's test counted 7 turns where 5 are allowed. That look now goes out beside the confirmation, and beside the read of a claim that was there already.

**A follower that finds no claim takes the name for nobody.** Otherwise a slow read could claim it between that look and the record, in an order that the record does not have.

## Level 6

A node of 0.6.0 stores no claims, and asks the sequencer. The sequencer still answers it from memory. A new node reads ahead only from level 7 on, so it has no second protocol, and during an upgrade its fresh reads wait for the follower.

## Cost

| What | Before | Now |
| --- | --- | --- |
| Turns of a fresh lookup just after a commit, by `FollowedLookupBudgetTest` | At most 5 | At most 5 |
| Objects for each snapshot | None | One, of 8 bytes for each new file and about 100 more |
| Puts for each snapshot | None | One by the follower, and one by each server that reads ahead. Only the first stores anything. Each is followed by a look for the bucket's claim, a server's by a look at the log, and a refused one by a get. |
| Turns before the follower's record | | Two, beside the puts of its keys if it has any |
| A round of cleanup | | One listing, and the deletes |
| A full store | Gave unrecorded snapshots | Gives the recorded ones |

These are the times of a fresh lookup just after each of 8 commits, on MinIO and four busy cores. A proxy spoiled the reading server's puts of claims, and every answer was right. We did not time 0.6.0 beside them.

| The reader's put | With waits of 250 and 400 ms | With 150 and 300 ms, on a quieter machine |
| --- | --- | --- |
| Arrives | 96 to 512 ms | 60 to 243 ms |
| Is held | 539 to 844 ms | 287 to 341 ms |
| Is cut off | 613 to 910 ms | 307 to 393 ms |
| Stalls after its headers, and so holds MinIO's lock | 832 to 1,118 ms | 582 to 610 ms |

The first pair passed a second in the last case, so we took the second.

A backup has no claims. After a restore, an instant that was only a former name is `expired`, and so cannot stand for another snapshot of a source that was restored too.
