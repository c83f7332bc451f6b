# Old levels held up reads and commits

Three faults had been fixed in 0.5.0, but stayed while a cluster ran below level 5.

| What happened | Script | The fix that needed level 5 or 0.5.0 |
| --- | --- | --- |
| A followed table's read got `unavailable` after 10 s, though its backlog was draining. | `following/76` | [A read waits while tasks finish.](a-follower-chased-a-cleanup.md) |
| An engine's append starved beside writers of other keys. | `iceberg/94` | [The sequencer compares the keys.](trinos-insert-starved-on-a-busy-table.md) |
| A busy sequencer of an earlier release that was cut off kept its table. | `caveats/90` | [Its successor asks it to pause.](a-busy-sequencer-won-every-race.md) |

**Fix.** [No node runs below level 5](../decisions/one-feature-level.md), and none starts beside an older server.

**Tests.** In the first two scripts, release 0.5.0 now makes the table at level 4, and this release opens it. The third checks that no server starts beside the old one, and then upgrades that one and cuts it off as before.
