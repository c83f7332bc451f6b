# A purge spoke for a followed table's source

**Found by** a trial of 0.5.0 from the manual alone.

**How it showed.** After a copy-on-write `DELETE`, a purge "found nothing that holds erased rows", while Spark's time travel still gave the person. And it said of a compacted file "this table no longer needs it: delete it yourself". A tag of the source needed that file, and obeying destroyed the tag's rows.

**Cause.** The report was written for imports, whose originals are their owner's, and followed files took the same path. A follower sees only the main branch since it began. It knows neither who else needs a file, nor whether a rewrite left rows out.

**Options.**

| | Verdict |
| --- | --- |
| Name every file that the source has removed | The lists would grow with each compaction, each report would ask the store for all of them, and files of tags, branches and earlier snapshots would still be missed. |
| Read all the source's snapshots | It costs every manifest, and still cannot tell a delete from an update. |
| Say that the source is not checked | Chosen. It is true, and costs no request. |

**Fix.** A followed table's report always has an entry for its source, with the new reason `source`. Files that left with dead rows have that reason too, so a program that deletes what is `released` deletes none. The only advice is the source's expiry, or `VACUUM`.

**Imports.** An import from Iceberg leaves that table readable, and its files can also be committed by their paths, so nothing shows which originals are shared. The advice for every released file now says to keep it while another table needs it.

**Test.** `DeltaFollowingTest.aPurgeLeavesARewrittenFileToTheSourceAndGivesNoAllClear`.
