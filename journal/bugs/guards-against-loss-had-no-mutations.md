# Most new guards against loss had no mutation

**Found by** a comparison of [the list of guards](../decisions/evidence-before-what-cannot-be-undone.md) with the mutations. Only scripted tests reached these guards, so they never met a takeover or a partition.

**Cause.** No seed damaged a compaction's output, lost a server's acknowledged put, or ran `repair`.

**Fix.** Some seeds now do, on top of their other faults. The product passed as it was.

| Fault | Mutations that it catches |
| --- | --- |
| An output is hidden, or has a wrong byte, from the moment of its record | `inputs-kept`, `output-read` |
| The store acknowledges a checkpoint, moved keys or receipts, and keeps nothing | `checkpoint-seen`, `held-keys-read`, `receipts-read` |
| An operator gives up a sound file, or repairs while a vector's reads fail | `give-up-word`, `give-up-denial`, `repair-may-pass` |
| The store loses a fence while the deposed sequencer's put is under way | `lost-fence` |
| None, once receipts are archived one at a time | `receipts-asked`, `receipts-named` |

**What failed.** Our first check of the inputs took a table's drop for their expiry, and so seemed to catch `output-read` with a seed that failed anyway. Lost puts of a few seconds never met a move of keys in 500 seeds, so they now last until the faults heal.
Taking out the rule for [a slot that was put back](a-deposed-sequencers-slot-was-believed.md) passed 500 seeds, so it has only its own test.
With the fence lost, a deposed sequencer that merely wakes finds the damage by reading, and `clean` trims the hole away. Only a put that was under way shows the rule.
Our repairer also failed seed 649 by taking a refusal for wrong, though the table had been dropped under it.

**Older mutations.** Newer guards hide the removal of `writer-boundary` and `covered-old-writer`, and overlap with `writer-checkpoint` and `second-look`, so these first take those guards out. The groundwork of `ended-pin` gave a refusal that no request may get, and now gives `unavailable`.

**Still without a mutation.** Kept drops, staged creations, the owners of further stores, the checks of S3's replies, and the giving up of objects that are really lost.

**Later.** A mutation can now name a scripted test, which `bin/simulate mutations` runs against the patch. That gave 17 more rules a mutation, among them those of further stores and of reading records back, and it caught `repair-may-pass`. Those faults still never meet random ones. Taking out a new server's wait for a lost panel (`outlastLostPanel`) fails no test, so that has no mutation.

**Cost.** None in time: a seed takes about 35,000 steps, as before.
