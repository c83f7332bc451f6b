# A stalled read of the follower expired an instant that a read had named

**Seen** in seed 2190. A fresh read named the instant of a snapshot that the log did not have yet. The sequencer's read of that commit's files was then held up for 4 s, and the instant was `expired` although the source had everything. No release has it.

**Cause.** A step that the sequencer has not read in 4 s went to a worker. A worker's step need not number the files as a read did, so it gets no name, and all names that reads have given after it expire. Two changes that were each right had met.

**Fix.** A step that reads can name is read once more on the sequencer, past the cache, and the first answer counts.
We first only waited for the stalled request. `OutrunFollowerTest.aRequestThatWasLostInAnOutageHoldsUpNoRead` rightly failed on that.

**The cure.** That left every other reason to give a worker such a step, such as a sequencer with a smaller heap. We expected to need one order of files for both ways, and found that they had it: both take the reader's difference as it comes. Only a file with a row that lives again gets another id, and no read takes that step.
So a worker's step now keeps its name. A stalled step goes to a worker again, and is read once more only if there is none. `UnrecordedSnapshotsTest.oneWhoseReadStalls…` has both cases, with the mutations `name-by-worker` and `follow-second-read`.

## Two restarts in one backlog

A restart skips to the clock, so the snapshots of a backlog are recorded beyond their names, and each keeps its former name. Reads then name the rest of the backlog anew. After a second restart a snapshot had two former names, and kept only the later one. It now keeps all that are within reach: `SnapshotInstantsTest.restartsInTheMiddleOfABacklog…`.

## An expiry of the snapshots before

A read named a snapshot, and the source then expired those before it and kept that one. The follower found a gap, compared the whole snapshot, and so expired the name. A test of real processes under faults met that once in 1,200 reads (`following/93`).

| Option | Verdict |
| --- | --- |
| Give the compared snapshot its former name | The rows would be right, but its files get other ids. So page tokens, resumed reads and the connectors' plans would each need a guard. |
| **Take the same steps as the read** | Chosen. When a read asks for a new name, the follower looks at the source and reads the evidence beside it (`ReadsAhead`). If its next head no longer leads through those turns, it follows the kept one first. |

The name still expired if the sequencer ended, or could not reach the source, until the source had deleted one of those manifests. For that case we later [built the first option too](../decisions/a-name-outlives-the-steps-to-it.md).

## A name past the log's end

In seed 16717 the source took a named snapshot back, and so stood where the follower next found it. Nothing moved the log past the name, and reading it again was `invalid`. It is now `expired`, like every other name that no snapshot has taken.

## Two more seeds, where the check was wrong

In seeds 348 and 1935 a lookup was told that an index was still building, while the store already had the record that it was ready. That slot's second put was still unanswered, so nobody had been told of it, and the nodes trusted clocks and asked the sequencer. The answer was right.
The check of such reads counted from the store's last slot. It now counts from the last acknowledged instant, as the check of all other reads does.
