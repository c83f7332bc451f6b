# A digest was taken of rotten bytes

**Found by** an outside test of stores. A large imported file with page CRCs rotted before it had its digest, and scans failed. `repair --digest` said "Repaired" and recorded the digest of the rotten bytes, and so did upkeep. The sound file from a backup was then refused for good.

**Cause.** Taking a digest decoded no page. A repair also left the files that it had just examined out of its search for rot.

**Fix.** Before a file gets its first digest, or is trusted or indexed afresh, all its pages are decoded, which checks their CRCs and their compression. A file that fails gets no digest and is named. The search for rot leaves out only the files that were not accepted.
Decoding the table's columns was rejected, since that needs the file's vector, and a lost one would stop all digests. A page that the heap has no room for is passed over.

**Cost.** One more read of each such file, with the decoding of its pages. Not timed. A touched file with a page that never was readable is no longer accepted, unless a digest or an MD5 proves it the same.

**Test.** `RepairTest.noDigestIsTakenOfAFileThatFailsItsOwnChecksums`.

**Left.** A digest that 0.3.0 took of rotten bytes stays, and a worker of 0.3.0 decodes nothing.
