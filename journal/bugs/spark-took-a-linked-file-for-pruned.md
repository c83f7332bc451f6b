# Spark took a linked file for a pruned one

**Found by** an outside test of Spark (`spark/09`).

**How it showed.** The rows of a data file that is a symbolic link were missing.

**The cause.** A plan names the link's target, and the extension took a name that the scan lacks for a file that Spark had pruned.

**The fix.** `FilesByLocation` uses no index if one of the scan's files links to a planned name.

**The cost.** One look at each scanned file of a local table, and none on S3.

**The test** is `SparkExtensionTest.aFileThatIsALinkKeepsItsRows`.
