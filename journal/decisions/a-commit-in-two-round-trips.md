# A commit in two round trips

**The problem.** With S3's delay a write of parts took 246 ms: the upload, the server's read of it, the log's put, and then the boundary beside the witness. The lock was held through the last two. After a quiet second there were two more.

**The roofline.** A request takes 30 ms at the median and 150 at p99. The slowest of two then takes 44 ms, and of four 60. Encoding takes 16. So an upload and one put cannot take under about 110 ms, and with a read between them about 150 (arithmetic).

## Which round trip can go

| Option | Verdict |
| --- | --- |
| Check the boundary outside the lock, and start the next batch meanwhile | It shortens the wait for the lock, which is nothing at the median, and no commit's own path. |
| The writer describes its part, so that the server need not read it | About 140 ms with the chosen one, by arithmetic. But a part that went to another store, or that the store dropped, would be acknowledged. |
| Check the boundary beside the put, and let a trim wait out a lease | Fencing would rest on clocks. |
| Put the witness beside the slot | A crash between the two would look like a lost slot. |
| **Put a copy of the batch beside the slot** | Chosen. |

The boundary showed that the slot was not a trimmed one. But a deposed sequencer can only try one slot: that of its successor's fence. So a successor first claims the name of that slot's copy, and claims are never deleted. A sequencer that wins the name has not been deposed.
The witness showed a lost slot. A copy does too, and may lead its slot, since it holds the whole batch: a reader uses it, and a successor stores it. The witness is still written, but nothing waits for it. Once it is there, a missing slot is `damaged` as before.

If the copy loses, fails or takes 250 ms, the old checks run. So they do for a fence, below level 4, and in a folder. The look that follows a quiet second now starts when a commit arrives, beside its reads.

I first had readers store the missing slot, but then reads would fail on a store that refuses writes. I also thought of keeping fences' slots for good in place of claims, but a lost boundary is recognised by which slots are absent.

## Reads that go out twice

A commit waits for the slowest of its reads. Its first twelve small ones now go out twice at once (`DoubledStore`), except in an import. The sequencer stops that above eight commits at a time. The imitated delays are independent, so S3 may gain less.

## What each change gained

`bench write --store-delay --table wide --rows 10000 --rows-per-commit 300`, on a folder in memory. The writers and both nodes shared three cores of a busy machine. Each cell is one run, of 196 to 262 writes of parts or 132 of files, so the p99 is only a hint.

| Write p50 / p99, ms | Of parts | Naming a file |
| --- | --- | --- |
| Before | 234 / 448 | 577 / 818 |
| With the copy | 193 / 374 | 515 / 923 |
| And reads sent twice | 168 / 386 | 493 / 875 |
| And the log's end learned from other nodes | 168 / 367 | 245 / 433 |

The commit of a file of 9,000 wide rows took 254 ms, in 27 writes. Its writer took another 380 ms to make the file.

A flood of 200 writers gave 295 commits a second before and 402 after, over 6,000 commits. Both runs began cold on those shared cores, so they do not show the rate of 600 on a server of its own.

**What is left.** Parts miss 150 ms by the read that shows them stored. A named file takes five round trips on S3: its footer, its keys, their put, the look at that, and the log. An Iceberg append takes twelve before its reply's load, of which two find the log's end if no other node answers.
Its manifests take two, and the copy of its file three, since the copy's footer is read again.

**Cost.** Each slot takes one more put, or $87 a month at the standard rate, and the second reads about $20 (arithmetic). A read of the log takes one more request. Each takeover leaves a claim of a few bytes.

**Tests.** `CommitBudgetTest` counts the round trips. `CopyMutations` has six rules, and the eight older mutations of the sequencer's checks and the witness are still caught.

## A paused reader went back, at seed 19206

The put of a slot was late, and one server showed the commit from its copy. Another found the slot absent, checked the boundary, and was paused for 9 s before its look for the copy, which ran beside that check.
By then the slot had landed, and the copy and its witness were gone. So a read that began after instant 198 had been shown gave 196. No commit was lost. It took 19,206 seeds, and we had been running a few thousand.

| Option | Verdict |
| --- | --- |
| Read again if the reading took over a second | It trusts a clock, which may stand still. |
| List the witness in place of the two looks | The listing can come before the witness is written, and costs twelve times a HEAD. |
| Look for the copy, then the slot, then the boundary | Right, but three round trips for every read that asks the store. |
| **Look for the copy beside the slot, and let only a trim delete it** | Chosen. The boundary then covers both. It keeps two round trips, and adds a HEAD for each of the first two new slots, or a round trip after more. The log takes twice the room between trims. |

`PanelTest.aReadThatIsPausedBeforeItsLookForACopyDoesNotGoBack` failed both ways before the change: with a trim, and with only the tidying of witnesses.
After the change it passed with the mutation `copies-stay` too, as did 600 seeds, because another thread of the paused server learnt the end from a listing. It now also runs with those listings refused, and that catches the mutation.
