# Two snapshots of a restored source had one instant

**Found by** reading. A read names the instant of a snapshot A that the log lacks. The source is put back to a backup, and commits B under the same number. Only ten bits of a checksum told their names apart, so once in 1,024 times the instant gave A's rows first and B's later. Page tokens were safe, since they hold the snapshot's id. No release has it.

## No name can be unique by itself

The server that named A may be gone, and the source has forgotten A. So B can avoid A's instant only if the number says which snapshot it means, or if somebody was told. Instants must grow, and stay behind the clock's microseconds, which leaves each commit of a busy source about 14 bits.

| Option | Verdict |
| --- | --- |
| More bits, or names made of the writer's stamp | Still a chance, or else a rule about other people's clocks. A writer whose clock is behind would meet it every time. |
| A record of each name, which the read waits for | Exact. But it is a write in every fresh read, which the budget forbids, and reads would stop for each failover and on a full store. |
| A conditional put for each name | Exact too, with the same write. The follower would pay it for every snapshot, read or not, and cleanup would get 24,000 more objects an hour. |
| Names in the sequencer's memory, which all expire when it ends | Never wrong. But each crash would expire the instants of its last moments' reads, and crashes are far more common than restores. |
| **Names in the sequencer's memory, which its successor works out again** | Chosen. |

Only the last was built.

## The fix

A server asks the sequencer for each new name (`GivenNames`), beside its reads of the commit, so no round trip is added. The first snapshot to ask keeps the name. A read of another waits for the follower, which records that one beyond all names, and the lost snapshot's instant is then `expired`.
A read waits half a second for the answer, and the question is repeated until a sequencer has it.

**What stays.** The source has lost a commit that it acknowledged. If the sequencer also fails or is cut off between the read of that commit and its record, no trace of it is left, and only the checksum tells. [A stored claim](../decisions/a-stored-claim-for-each-name.md) has since closed that.

**Test.** `UnrecordedSnapshotsTest.aCommitAfterTheSourceWasRestored…` commits and restores until two checksums meet. The mutations are `name-read-once` and `name-recorded-once`.
