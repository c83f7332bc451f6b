# Partitions that were imported one by one lost their column

An outside review found it. A table takes no values from above its folder, and nothing noticed that they differed.

**Fix.** The table notes a digest of each such value, and refuses an import with another. The first import cannot be told from one below `env=prod`. A table of an earlier release has no such note, so the path of its first file stands in while it has that file.

**Test.** `UnclearInputTest.partitionsThatAreImportedOneByOneDoNotLoseTheirColumn`.
