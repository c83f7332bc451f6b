# Older rows after a restore

In [an earlier trial](trying-the-new-features-as-a-user.md#false-alarms), older rows seemed to replace newer ones in five restored backups, and only one was examined. The question was whether a restore can break `latest_by`.

**The run.** A table had 20,000 keys, and a deletion by condition of half of them was under way. It was backed up, and a copy was started and scanned. A worker then joined, while 100 commits brought an older row for every key. Each row was judged by instants: it must be live exactly if its key matched, and its commit came after the deletion's end. The stores were folders.

| Code | Restores | Rows in the first scan | Commits before the deletion's end | Older rows that were live | Wrong rows |
| --- | --- | --- | --- | --- | --- |
| b06c6405 | 5 | 20,000 | 4 to 8 | 9,200 to 9,600 | 0 |
| 1543eca4 | 5 | 20,000 | 1 to 5 | 9,500 to 9,900 | 0 |

**The explanation.** A backup holds a deletion that has begun, and the restored cluster finishes it as soon as it has a worker. A scan before that shows the newer rows. The deletion then takes them and leaves no marker, so older rows are rightly accepted. A checker that compares with its first scan sees thousands of older rows win. No key outside the condition lost its row.

It is no bug. The five original copies are gone, so this shows that their symptom has this cause every time here, and not that it had no other there. [The page on deletions](../../docs/deleting.md) now says that a restore resumes one.
