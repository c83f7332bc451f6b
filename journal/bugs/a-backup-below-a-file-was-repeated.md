# A backup below a file was repeated

**Found by** giving `tidemark backup` bad places. For `FILE/x` it tried for 30 s, and then ended with status 6 and the name of a Java exception.

**Cause.** Only the place itself was checked for being a file. The store takes any other failure to make a folder for an outage.

**Fix.** Every level of the path is checked, so the refusal comes at once. A name that is too long for the file system still takes the 30 s, and its error says so.

**Test.** `LiveBackupTest` has the case among its refused places.
