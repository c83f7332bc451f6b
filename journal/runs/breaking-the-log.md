# Trying to break the log's fixes

This covers the names that are written once, further copies of slots, checkpoints' keys, the check of old signatures and `restored --cut-log`. The machine was overloaded, so the loads were small and no time was judged.

## Found

- [A checkpoint's keys had one copy](../bugs/a-checkpoints-keys-had-one-copy.md). Fixed.
- [A frozen node's checkpoint lands after a purge](../bugs/a-frozen-nodes-checkpoint-lands-after-a-purge.md). Open, as `log/73`. It showed in both runs, and its control passed.

## What held

The first five ran before the keys had their twin.

- The history check on MinIO with four drives: 23,975 calls and 18 faults.
- A storm on four drives with a versioned bucket (126 commits, 6 faults), and one on four stores across the rise from level 5 (128 commits, 5 faults).
- `--cut-log` with a versioned log store of its own, for a lost middle slot, a lost newest slot, a lost fence and two whole logs at once. It was run twice, and writes, purges and kills followed.
- A purge there left no old version in the table's log.
- Beside a server of 0.6.0, the new sequencer's puts of a slot were held: either name or both, before the head or in the body. It was then frozen. Both servers agreed, with every acknowledged row. With both bodies held, no commit succeeded until the takeover, as [the decision](../decisions/no-name-is-written-twice.md#slots) says.
- On MinIO, a purge of a table of 0.6.0 named the log when its note was 10, 40 and 58 minutes old, and not at 62.
- The testers' scripts `specs/05`, `specs/06`, `terms/01` and `terms/02`, and 100 seeds. `terms/03` still shows, as a known issue.
- The older scripts of `log`, `seeds/01`, `stores/93`, `94` and `97`, `operator/10`, `caveats/10` and `38`. Only `log/71` shows, which is outside the assumptions.

## The second reading

| Change | Verdict |
| --- | --- |
| `log/72` for `suspects/04` | As strict, and it also wants the reason `log`. It reads only plain objects, as its late put is. |
| The assumption about signatures | It was too wide: only a stalled body may be assumed away, so the frozen node is now a known issue. It covers level 6 too, which the old one did not, but only for stalled bodies. |
| `TermHistory`, `Setbacks`, `rig/log.py` | As strict. A further copy is judged as a slot. |
| `Losses` | It loses all that it did, and marks too. It never loses one of a pair that has a further copy in place of a name. |
| `StalledTimeTest`, `StaleSequencerTest`, `LostObjectsTest`, `EarlierDataTest` | As strict. |
| `StoreAudit` | As strict: it tries every key that the store has. |
| `LostSlotTest` for `backups/11` | It runs the runbook's own commands, and wants the exact rows. |

## Not tried

A lost object at level 7 on S3, a cut while nodes run, and a search of encrypted checkpoints by an outside script.
