# Scripts that were ported or adapted

The rulings after 0.5.0 changed what some scripts set up. Outside scripts were copied into known-bugs/ under their names, and some of our own were adapted to a refusal.
Someone who had changed none of them compared each with its original, by reading. They were not run against the releases that had their bugs.

## Outside scripts

| Scripts | What changed | Verdict |
| --- | --- | --- |
| `caveats/09`, `30`, `37`, `38`, `clouds/01`, `06`, `stores/13`, `15`, `operator/07`, `18`, `known-27`, `core/11`, `index/03` | They send `Tidemark-Seen`, and use our rig. | As strict |
| `index/05`, `operator/09`, `17` | The same. A purge, a command or a copy that fails is no longer passed over. | A little stricter |
| `stores/11` | The header. It waits for the newest level, where it waited for 4. | As strict |
| `history/08` | The header. Its optional mode with 3 million rows is gone. | As strict in its usual mode |
| `outside/03` | The header. A relay makes the empty 200, and the optional mode that waits for background work is gone. | As strict in its usual mode |
| `caveats/06` | Release 0.5.0 writes the backup at level 3, and this one is held at 5. | As strict |
| `stores/19` | The upgraded node is not held at level 3. | As strict |
| `caveats/04` | It joined ours of that name, as the table that refuses missing columns. A declared upsert is a third case. | Stricter |
| `caveats/33` | Its reads have `max_lag_ms`. | The same check, of a narrower promise: [a default read asks the store](a-default-read-rests-on-no-clock.md). |
| `log/02`, `03` | The same. The port had also dropped `Tidemark-Seen` from its lookups. | **Tightened:** the header is back. |

## Our own

| Scripts | What changed | Verdict |
| --- | --- | --- |
| `caveats/94`, `operator/76`, `stores/95`, `97` | The set-up sends the header. | As strict |
| `history/70` | It also demands a refusal that names the header. | Stricter |
| `caveats/16`, `18`, `iceberg/73` | Each accepts one named refusal, and not in its control. The control of `18` has 256 files, since selecting the column is now refused too. | As strict |
| `caveats/23`, `iceberg/92` | They expect the new refusal's words. | As strict. `23` accepts its refusal in the control too, as it did. |
| `iceberg/70` | It sets the option only if the manual advises it, and demands that the index is used. | It now guards the advice. Polars' fault stays. |
| `following/73`, `76`, `iceberg/94`, `journey/70` | Release 0.5.0 makes the table at level 4, and this one opens it. | As strict |
| `caveats/90` | A server must refuse to start beside the old one, which is then upgraded. | The old case can no longer be set up, and the last check is the same. |
| `stores/91` | It waits for level 6 before it takes the data store away. | Narrower: it says nothing of an outage during the migration. |
| `journey/82`, `92` | Their first step could fail with any error. | **Tightened:** only with the refusal that is meant. |
| `following/90` | It also removes the delete log, where a position delete now lies. | As strict |

The other changed scripts got only the line `# Fixed.`.

## What was run for this

`history/08`, `log/02`, `03`, `journey/82` and `92` passed. So did the controls of the last four, and of `caveats/06`, `30`, `33`, `37`, `38`, `clouds/06`, `core/11`, `operator/09`, `18`, `outside/03`, `stores/13`, `15` and `19`. The other controls were not run here.

## For the log's names by term

These name the log's objects. `rig/log.py` now knows those names, and loses a slot under both of them. Whoever ported them had not written the log, and someone else has [compared the ports with their originals](../runs/trying-to-break-the-redesigns.md#the-ported-scripts).

| Scripts | What changed |
| --- | --- |
| `caveats/10`, `38`, `log/04`, `71`, `leads/03`, `operator/10`, `known-01` | Only the names. The last two use our rig. A script now fails to set its case up if it finds no slot to lose. |
| `tables/06`, and the second half of `caveats/38` | Giving up slots also deletes the folders that begin after them. |
| `clouds/02` | The right bucket comes back at the next listing too, since that has taken the place of the look for the claim. |
| `outside/07` | The gateway's 404 meets the listings of the log, where it met the looks for a boundary. It asserts that one was met. |
| `services/07` | A log must be listed now. So the proxy holds each listing that could step over deleted slots: one of more than 12 names, or from a name on. |
| `seeds/01` | A slot's second name stands for its copy. A third server shows the commit while the sequencer is paused, and the trim, which was optional, always runs. |
| `stores/70`, `93` to `96` | They stall a slot's puts, where they stalled drafts and copies. All five now pass. |
| `stores/97` | A slot is encrypted, so its search for the key would find nothing. It also fails if the late slot lies beside a fence that still has its key. |
| `log/02`, `03` | A table is seen to rest by its seal, where it was by its boundary. |

Each of these was run once and passed, apart from `log/71`, which is an assumption and still shows. Their controls were not run.
`stress/02`, `log/06`, `log/10` and `services/08` passed unchanged.

## Before 0.6.0

Someone else compared this port with its original, by reading.

| Script | What changed | Verdict |
| --- | --- | --- |
| `outside/02` | An import now lists its folder once, and asks for the second page by a name and not by a token, so the original never met its fault. The port spoils each later page in an import of its own, and uses our rig. | Stricter: an import with no fault must also succeed. It passed, and so did its control. |

## After 0.6.0

Someone else compared each port with its original, and found it as strict.

| Script | Its port | What changed |
| --- | --- | --- |
| `suspects/04` | `log/72` | It waits for level 7, at which checkpoints get their keys. A table passes level 6 too quickly for the original to see it. |
| `suspects/16` | `operator/98` | Its control takes a level above 6 too. So does `caveats/97`. |
| `sql/07`, `sql/09` | `iceberg/87`, `88` | Each also runs on a plain Iceberg table, which gives the same wrong rows. Both still fail. |
| `backups/11` | `LostSlotTest` | The script passes only because the runbook's old sentence is gone. The test runs the new steps. |
