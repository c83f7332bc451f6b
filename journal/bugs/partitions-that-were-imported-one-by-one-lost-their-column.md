# Partitions that were imported one by one lost their column

An outside review found it. A table takes no values from above its folder, and nothing noticed that they differed.

**Fix.** The table notes a digest of each such value, and refuses an import with another. The first import cannot be told from one below `env=prod`.

**Test.** `UnclearInputTest.partitionsThatAreImportedOneByOneDoNotLoseTheirColumn`.
