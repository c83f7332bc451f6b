# A repeated import trusted an equal footer

**Found by** a review of [the fix of `journey/08`](an-import-called-a-rewritten-file-taken.md). A file with one corrected value can keep its size and footer, and the import said "No new files".

**Cause.** With no digest, an equal footer counted as proof. Looking for other files that nothing compared showed two more: one behind a link was listed under another path than the table's, and one with no rows is in no state, though its path is used up.

**Fix.** Another ETag needs proof: the digest, or bytes that give S3's earlier ETag. Links are compared by their targets. An import notes the versions of its empty files beside those that cleanup forgets. A taken file of which nothing is known is noted as the next import finds it.

**Cost.** A touched or copied file with no digest now stops the import of its folder until it is repaired or moved away. Each taken link costs one look, and an import with an empty file one put.

**What is left.** Below feature level 5, cleanup keeps only a digest of a forgotten file's path. A store that took file A and one that took file B under that path, with the same rows deleted since, are then equal. B in the folder is new to the first and taken in the second, so nothing can tell a rewrite that came before the first import at level 5.

**Tests.** `UnclearInputTest.aRewriteThatKeepsTheFooterIsNoticedWithNoDigest` and `anEmptyFileThatGotRowsIsNotCalledTaken`.
