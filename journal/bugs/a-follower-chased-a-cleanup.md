# A follower chased its source's cleanup

**Found by** an outside test with outages. We reproduced it with a worker that ran a tenth of the time, a server that was down for 18 s, and an Iceberg or Delta source that committed, compacted and cleaned several times a second. Every read got `unavailable`.

**Cause.** The follower resumed at the oldest whole snapshot, which is the one that a cleanup takes next. It then tried each later one by a survey that had grown old, and never gained. A read also waited only 10 s, and its repeat needed a run that began later still.

**Fix.**

- After a missing file, `Survivors` looks at the source again, and a round shrinks to one step at once.
- After two such failures, `Mirror.getAhead` reads a later snapshot, and the changes and footers of the round after it. It records that only once the source has lost every snapshot before it. If the cleanup stops, it goes back to the oldest.
- `GoOnCatchingUp` lets a read wait for one and the same run, as long as a task of it has ended in the last 10 s.

**What failed.** Reading only the later snapshot ahead passed in the simulation, and failed on real processes. Waiting for the earlier ones to go puts the table at the cleanup's edge again, so the next round's files were gone. A jump to the newest would give up snapshots that the source still serves.

With the fix, the first read took 15 s for Iceberg and 44 s for Delta on a crowded machine, and none was refused or stale. That is one run of each.

**Cost.** Nothing while no file is missing. Then each failed try costs a look at the source and a HEAD for each changed file that was still there. A read can wait for minutes where it used to fail.

**Open.** Below feature level 5 a read waited only 10 s, until [those levels went](old-levels-held-up-reads-and-commits.md). One task of over 10 s looks like a hang. A source that deletes each snapshot before a worker can read it cannot be followed, and its reads fail after a minute.

**Tests.** `OutrunFollowerTest`, and the mutation `follow-ahead-of-a-cleanup`.
