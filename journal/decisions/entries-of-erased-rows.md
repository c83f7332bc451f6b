# Index entries of erased rows, in files that stay

## The problem

An entry went only when its file expired. An imported file is never rewritten unasked, and a followed one is not ours, so a person who was deleted stayed in the index for good
(known bug `operator/49`). The same held for a file that compaction could not read. The file is its owner's, but the index is ours.

## Options

The sizes are arithmetic for 30 billion rows in 240,000 files, and were not measured.

| Option | Verdict |
| --- | --- |
| Each task of a merge reads the vectors | A key range has rows of every file, so each of 4,096 tasks would be sent 240,000 slices (24 MB) and read them all. |
| Make the files debt, and index them again without their dead rows | Scattered deletes touch every file. Lookups would scan the table meanwhile, and then read thousands of runs. |
| Rebuild every shard from the data, as the repair of a run does | It needs no mask, but one unreadable file stops the erasure of all others, and a takeover starts it again. |
| One mask of ordinals for the merge, which each worker reads once | Taken. It reads no data file, and a recorded merge goes on after a takeover. |

A mask takes about two bytes for each row, and holds only the rows that died since the last rewrite. A rewrite stops choosing at eight times `task_rows`, or 32 million rows, and leaves the rest to the next.

## What the state must know

`verify` compares sums over all entries, so it cannot treat some as optional without holding every dead row of the table in each task. So the index notes for each file that it lacks exactly the rows
that died by some instant (`ErasedEntries`). That instant is at most the horizon, and at most what the file is folded through, so no later vector changes the set.
The note is by file and not by run, which spares ordinary merges any work. The repair of a run reads it too, or it would bring the values back.

A repair that makes a vector anew changes its instants, and one that gives it up brings rows back that have no entries. So that record makes such files debt, and ends any merge that was about to erase by the old vector.
That is why an erasing merge is always recorded, however small.

## When

Two guesses were wrong on paper. Going by the run's age fails, since each ordinary merge makes it young again, and a run can be merged ten times. Going by each file's last erasure alone fails too: every delete
in a file that had been quiet for five days would rewrite the whole run. So a rewrite renews the time of all the run's files that have dead rows, and they come due together.
`ErasedEntriesTest` deletes 20 rows over two periods, and finds at most four rewrites.

The cost is one rewrite of a run in half a period of erasure, while rows of its imported files die. Runs over a table's own files already paid that.

## Beside an unreadable file

Known bug `operator/14` needed no new code. `HeldKeys` was switched off below level 3, where every new cluster was for its first five minutes. 

That left the record keys of later commits, which alone tell which of that file's rows are dead, and a key is often an e-mail address. Only two things read a stored key. Settling takes its hash and its digest,
and the tail compares it with a row's key. Both can do with the digest, so at level 4 a moved key set holds digests in place of keys. The delete log has always trusted those. They stay until the file is back or given up.
The copy used to be streamed, and is now built in memory, under the same gate as a commit's keys.
