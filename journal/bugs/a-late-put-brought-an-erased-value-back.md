# A late put brought an erased value back

The network held the put of a slot, its repeat went through, and the server was killed. After a purge the name was free again, and the first put landed with an erased key in it (`stores/97`). Until then only the sender deleted such an object, or made its own trims wait.

| Option | Verdict |
| --- | --- |
| A purge waits for a request's lifetime | It would take a quarter of an hour. |
| Every trimmed slot, draft and copy leaves a stub | Three more puts for each commit. Ordinary trims need them too, since the purge may come later. |
| **Stubs only where a put got no answer** | Chosen. A trim makes one more listing, and a commit nothing more. |

A sequencer marks a slot if any of its puts is open, has failed or took 3 s when the slot is done, and takes the mark back if all are answered in time. Without that, a slow store would get stubs for every slot. A successor marks its fence's slot and the one before, unless the last sequencer left in order. Drafts are now conditional too. Stubs go once a mark is an hour newer than theirs.

**What we nearly missed.** In a versioned bucket a stub leaves the slot's old version behind with no delete marker, and erasure looked only for markers. It now takes a stub for one. And a paused sequencer that met a stub would have asked for ever whose the slot was.

**Left.** Nodes of 0.5.0 would take a stub for damage, so this begins at level 6. A put can still land if the SDK repeated it unseen within 3 s while a proxy kept the first try, or if the server died within a round trip of a later slot, before its mark. The next thorough trim deletes it.

**Tests.** `StalledPutTest.aPutThatIsOnItsWayCannotLandAfterAPurge` and the next, with the mutations `late-put-marked` and `lost-puts-marked`; `S3StoreTest.whatAStubHasReplaced…`.

**Since then.** Marks and stubs are gone, with those tests. [The log by terms](../decisions/the-log-by-terms.md#late-puts) destroys the key of trimmed slots, which closes both windows. 

## The puts of a numbered log

Those have no key, so one could still land after a purge that had said that nothing was left, before the upgrade or after it.

| Option | Verdict |
| --- | --- |
| Stubs at all the numbered names, when the log is sealed | One put for every slot that the table ever had, and for its copy. A draft's name has a token that the trim has forgotten, so drafts cannot be covered at all. |
| Refuse a purge below level 6 | It would hold up an erasure that works, and a put can land after the upgrade too. |
| A bucket policy that denies the prefix | Tidemark may not change a bucket's policy. |
| **The purge names the log until such a put would be refused** | Chosen. S3, MinIO and Ceph document that they refuse a request 15 minutes after its signature. We did not try that on them. |

So a late put can still land, and the next trim deletes it, but no purge calls itself complete before then. `LateSlots` waits an hour from the rise to level 6, by the wall clock, since objects have no times here. We first listed that as an assumption. It is none of the fault model, since it only bounds one hour of one upgrade, so it stands with the upgrade. A store that takes older requests keeps the fault until its next trim. For the release it went back among the assumptions, since a promise does rest on it, and a reader looks for such things there.
A sequencer that was frozen for that whole hour can sign its put afterwards. It is then in the position of any frozen writer that uploads an erased row late, and `unerased` names what it wrote.
The test is `EarlierDataTest.aPurgeNamesTheLog…`.

**Since then.** The hour goes by the store's clock, and [the refusal is checked](../decisions/late-puts-that-have-no-key.md#puts-from-before-level-7).
