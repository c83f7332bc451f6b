# A build restarted the period of erasure

**Found by** an outside test of the operator's tools. A file expired after a build had sorted it, and the build ended soon after. The erased row's entry stayed for 275 s, where 202 s were stated.

**Cause.** A backfill's run keeps every sorted entry, and is stamped when its last range is merged. Cleanup waited a whole `erase_seconds` from that stamp, however long before it the file had expired.

**Fix.** The period of a backfill's run counts from the index's plan, at which none of its files had expired. The names of its shards show that a backfill wrote it, so no record changes and every feature level has the fix.
Rewriting at once any run that is born with dead entries would not do: on a busy table each rewrite is born so too.

Large merges had [a like fault](a-large-merge-put-off-erasure.md).

**Cost.** A new index's first rewrite for erasure comes earlier by the length of its build.

**Test.** `ErasureAfterABuildTest`, also with terms that are too short for a round of cleanup. The tester's script now gives 173 s.
