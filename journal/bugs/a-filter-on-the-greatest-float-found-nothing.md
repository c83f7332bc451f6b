# A filter on the greatest float found nothing

**Found by** an outside test of clients, with stock Spark.

**How it showed.** Through the catalog, `depth = float('-3.4028235e38')` gave none of its 10 rows, and a list missed `7.038531e-26`.

**The cause.** Iceberg Java sends a float's shortest text, and its parser reads that as a double. The first then lies beyond the floats, so the filter folds to false, on the server and again in the client's copy of the residual. The second is rounded twice, to its neighbour.

**The fix.** `Dialect.understand` replaces a float column's literal by the exact double, if it is some float's shortest text. A name that may also mean a column that was widened to double is left as it is, since `0.1` is another number there. So such a column may still have the fault for a client that holds its old schema.

**The cost.** A residual's floats have more digits.

**The test** is `ManifestReadersTest.aFloatIsFoundThoughItsShortestTextIsAnotherNumberAsADouble`.

**The widened column** had the fault, as `FollowTest.theGreatestFloatMeansWhatTheClientsSchemaSaysOnceItsColumnIsWidened` showed. The request does not say which type its client knows, so the filter that goes back lets the client decide. `x = m AND x = n`, with two doubles that round to the greatest float, holds for that float and for no double. `FloatComparisons` adds such conditions.
It does the same for the two floats around `7.038531e-26`, which that test then showed to be missed too. That one literal no longer rules out files or uses an index.
