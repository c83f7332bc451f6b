# The folded log, timed

[Two designs](the-next-log.md) were modelled for the log, and names by term were built. This is the yardstick: today's names, with the checks folded into one listing.

## What was built

Commit 0472998a, which is not on the main line, has only the requests of a sequencer in its stride. It puts the slot if absent, and then its twin beside one listing. The model forks like that after one swap and one lost object, so a variable gives the twin a turn of its own.
Takeovers, trims and reads are still the numbered log's, and it is not safe. Its parent, 057d4e70, names slots by term.

## Times

`bench write --rows 10000 --rows-per-commit 300 --unaware-percent 0 --rate 2` makes 13 commits of parts a second. Each run timed about 289 calls, on four cores of a quiet EPYC machine with eight set-ups side by side. The two commits ran by turns.
Each cell has the median of the runs' p50 in ms, and their range. Names by term had six runs, and the others three. Every answer was right.

| Store | By term | Folded | Folded, as safe |
| --- | --- | --- | --- |
| A folder on a disk | 11.6 (10.7 to 15.5) | 14.9 (14.0 to 16.0) | 15.1 (13.9 to 17.9) |
| MinIO at 30 ms, `--gateway` | 238 (227 to 262) | 236 (235 to 259) | 287 (281 to 304) |
| AWS's path, `--aws-path` | 193 (187 to 216) | 195 (191 to 222) | 238 (237 to 268) |
| The same, with puts and listings at 80 ms | 356 (345 to 374) | 368 (357 to 370) | 503 (482 to 512) |

**Names by term are as quick as the unsafe folded design, and 17 to 29% quicker than the safe one.** Both of the first wait for one request and for the slower of two. In a folder, two syncs side by side beat two in turn.
A third turn costs more than its own time, since commits also wait for the slot before theirs.

The folded design would also keep drafts, holes and pause requests, so nothing speaks for it but the migration that it spares.

**Not timed:** fresh reads, takeovers and stalled puts under the folded design. The old log took one turn for a slot on AWS, so both designs make parts slower there. That was not timed in these runs.
