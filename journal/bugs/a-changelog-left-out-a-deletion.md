# A changelog left out a deletion of whole files

**Found by** an outside test with Spark (`following/03`).

**How it showed.** A changelog from a time just before the deletion had only the later inserts.

**The cause.** A barrier has its parent's time, so such a span begins after it. The deletion's own manifests do not name the files that it removed. A repair that gives files up had the same form.

**The fix.** Each such snapshot has an unreadable overwrite before it, at its own time. A second barrier would also have stopped readers of appends, which lose nothing there.

**The cost.** One more listed snapshot for each.

**The test** is `IncrementalReadTest.aChangelogFromATimeDoesNotPassADeletionOfWholeFiles`.
