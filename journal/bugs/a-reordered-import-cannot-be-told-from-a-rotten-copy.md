# A reordered import cannot be told from a rotten copy

**Found by** rerunning the script of [an earlier bug](a-plan-reused-a-delete-file-after-a-repair.md). It rewrites an imported file of 320 KB with two rows swapped, and expects `repair` to index it afresh. `repair` now refuses, so the script cannot set its case up.

**Cause.** A file of up to 4 MiB with no page CRCs now [gets its digest at the commit](a-flipped-bit-in-an-import-gave-another-value.md). In 0.3.0 the limit was 256 KiB. The rule is the same in both: a file that fails its digest is refused. 0.3.0 accepted this file only while it had no digest yet.

**Why the refusal stays.** Of a first import the table knows the size, footer, ETag and digest. The rewritten file and a copy with one flipped bit agree in all that can be compared with these: same size and footer, new ETag, other digest, and every page readable. Whatever accepts the one gives another value for the other, and forgets the digest that proved the rot.

| Option | Verdict |
| --- | --- |
| Take a new ETag for a sign of intent | Unsafe. Copying, restoring or touching a rotten file gives one too. |
| Look for the committed keys in another order | Built and dropped. It needs the commit's key set, and a first import, as in the script, has none. |
| Record a digest of the rows that ignores their order | Sound, but each commit would decode its files. The field would need feature level 3, which a new cluster reaches only after five minutes, so the script's table would lack it. |
| Append that to the digest's text | Nodes of 0.3.0 would take every such file for changed, during an upgrade and after a rollback. |

**The way back.** Only the owner knows which it is, so the refusal names `repair --rewritten FILE`. That file is then indexed afresh, if it has a new ETag, readable pages and no rows that are dead by position.
Deletes and upserts that it has missed still apply, which giving it up and importing it again would undo. `--trust` was not widened, since it covers every file of the table and would take a rotten one unnoticed.

**Cost.** The owner must name the file, so `known-bugs/operator/65` still shows the refusal. The command has a new field, and so needs feature level 3. With the name and that level, the earlier bug's script passes.

**Tests.** `RepairTest.aRottenCopyIsNotIndexedAfreshThoughItHasANewEtagAndNoDeadRows` holds the refusal. `aReorderedFileThatItsOwnerNamesIsIndexedAfreshAndKeepsLaterChanges` and `namingAFileTakesNeitherRotInPlaceNorMovedDeadRows` hold the way back and its limits. `RepairTest.aPlanDeletesTheNewPositionsOfAFileThatWasIndexedAfresh` does the script's steps on a file of over 4 MiB, and reads the positions in both plans' delete files.
