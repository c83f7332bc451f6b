# A write through a link lost its path's value

**Found by** an outside test of the command. `write latest/a.parquet` stored null for `day`, where `latest` led to `day=2027-01-05`. A link under another day gave that day.

**Cause.** `import` goes by a file's real path, and `write` went by the one that was typed.

**Fix.** Both paths give values, and the write is refused if they disagree. The rule of `import` would also have refused a link under `day=…/` to a file in a cache, which `write` reads rightly. It costs one look at each path.

**Test.** `ImportedValuesTest.aWriteThroughALinkTakesTheValuesOfBothPaths`.

**A bug of this fix.** A second test found that `write /dev/stdin` failed for a large here-document, whose file has no real path. It now keeps the one that was typed (`aWriteReadsAnOpenFileThatHasLostItsName`).
