# An import called a rewritten file taken

An outside test found it (`journey/08`). Only names were compared.

**Fix.** The listing is compared with the table's files, and from level 5 on with the versions that cleanup notes as it forgets them. Another ETag costs a read of the file, or of its footer if it has no digest. In that case a rewrite with the same size and footer still passes. A repeated import now goes through the table's list of files. A second receipt for each file would have doubled their heap, and taken a copy for a change.

**Test.** `UnclearInputTest.aRewrittenFileIsNotCalledTaken`.
