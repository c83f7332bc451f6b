# A deletion believes false statistics

Outside tests showed it in three ways.

- `caveats/14`: a footer's bounds were too narrow. Deleting 0 to 10 took a row of 1000, and deleting 1000 left it.
- `journey/15`: stock Polars counts a chunk's nulls once for each page. The column passed for all null, and all 75,000 matches stayed.
- `tables/06`: log slots were given up, and a load ran again under the same file names. The stored bounds of the lost load passed for those of the new one.

**Cause.** A deletion used the bounds that plans store. They come from any writer's footer, and were named by file ids and paths alone.

**Fix.** A deletion uses no stored bounds. Its worker reads each footer, and believes it only if the file lies in the store and Tidemark wrote it. Every other file's column is read. Stored bounds, which plans still use, are now named by the files' sizes and footers too.
Mending only the count of nulls would have fitted Polars, and left the next faulty writer. Reading only the files that are to go whole would have saved the row of 1000, and still missed it as a match.

**Cost.** With no index or value in a path to go by, a deletion reads one footer for each own file, and the column of each other file. Plans read their bounds once more after the upgrade. None of this was timed.

**Tests.** `DeletesTest.anotherWritersBoundsDecideNothing`, and `PlanObjectsTest` for the name.
