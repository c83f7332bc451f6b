# A brief denial failed a build for good

**Found by** an outside test of operations. A 403 of two seconds on the lake failed an index. A rotten file, in contrast, was retried for ever.

**Cause.** The sequencer's own look came at once, and met the same denial.

**Fix.** A denial must last a minute with no progress. A read error fails the build after 30 s in which the store serves others.

**Cost** (by reading, not timed). A build that cannot succeed fails a minute later.

**Test.** `UnreadableObjectTest`: `aBuildOutlastsABriefDenial`, `aBuildFailsOnAFileThatStaysDeniedOrRotten`.
