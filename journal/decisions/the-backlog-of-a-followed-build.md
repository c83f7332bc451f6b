# The backlog of a followed build

[The tail](a-tail-for-followed-tables.md) has since replaced all of this.

A follower waits for the key's index, and the index is ready only when the follower has caught up. On the customer's table that took 20 s of the builds' 29.

The tasks' log showed rounds that got no shorter as their commits got fewer. Nobody paid debt between the end of the backfill and the final check, so each round read the keys of all the files of the rounds before.
At 240,000 files the backlog is about 1,750 commits, so that would have grown with the square.

| Change | Effect |
| --- | --- |
| A small delete file takes one request, not four in turn | Not timed by itself |
| The build pays debt while the follower catches up | With the next three, closing fell from 95 to 17 s on five saturated cores. The first run had 240 files, and the second 120. |
| New files and debt are read beside the probe, and the pin is taken beside the footers | Not timed by itself |
| Deleted keys are one sorted array, and a row needs only its first delete | A hot key had cost its rows times its delete files. Not timed by itself. |
| A hot key is not sought in runs whose rows of it are all dead | By arithmetic its dead versions would have passed the probe's limit of 4 million within minutes, and each round would then have scanned the table. |
| Builds that end together share one catching up | The second index had come 2.6 to 3.7 s after the first, and now comes within 0.2 s. |
| The next round's changes are found during this one, and small manifests 64 at a time | The first listing of 1.1 to 1.5 s left the critical path. The whole job showed no gain beyond the spread. |

By turns at full size, without the last change, both builds took 20.4, 19.5 and 18.2 s, against 29.9 and 29.0 s. A third old run took about 51 s while the host was short of CPU.
With the last change, on another machine, they took 20.5, 19.9 and 17.8 s.

I did not build reading ahead during the backfill. The new files' keys must still be matched afterwards, so it would save about a second, and hold 500 MB of digests at 240,000 files.

## Covering indexes

A covering index had every hit confirmed at once, which at the customer's rate is 1,800 pages a second, and a table that falls behind answers nothing. Carrying the source's key in each entry would have kept the promise of no read, at 16 bytes a row and a change of format.
Now a round with hits in over 128 files logs them, and so does any round while the log has over 65,536 deletes. A covered lookup then reads the key of a row in doubt, which folding keeps to about one in 256. Not timed.

## Rooflines

| Step, at 1,200 files | Floor | Measured |
| --- | --- | --- |
| Take-in | About 15 round trips in turn, under 1 s | 3.3 to 7.4 s, on a young server |
| Both backfills, followed, with no limit on requests | 157 million rows at 355 ns on 18 cores, 3.1 s | 8 to 10 s |
| The same, imported, with the limit | The same | 15 to 16 s. The sorting tasks took 228 to 244 s in all, against 113 to 131. |
| Closing, followed | Three rounds of about a second | 8 to 11 s |
| A steady round | 11 round trips, 0.4 s | 1.0 to 1.1 s, from 1.6 |

No request got 503. An import's workers had 28 to 77 requests each in flight, so the room that is left for commits is the likely cost there, together with the pauses and the upkeep.
At 240,000 files, 6.8 requests a file take 300 s on one prefix, so 200 s needs at least two. Rounds of a million keys in about 3 s then gain 32 commits a second on the source, so closing would add about 55 s. Both are extrapolated.

A fresh read still waits for one and a half rounds, and a cold one took 3.3 to 4.0 s.
