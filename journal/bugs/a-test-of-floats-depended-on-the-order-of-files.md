# A test of floats depended on the order of files

**Found by** one failure of `FollowTest.theGreatestFloatMeansWhatTheClientsSchemaSaysOnceItsColumnIsWidened`. On two cores it failed 2 of 25 repeats.

**How it looked.** The message began "Expecting actual: []", as if rows were missed. But the reader can be iterated only once, and the list of differences had the right rows, with those of the two files swapped.

**Cause.** The test compared two reads row by row. Iceberg Java passes the tasks of a server's plan through several threads, in `ScanTaskIterable`, so files come in either order. No order is promised, and the product was right.

**Fix.** The test reads each side into a list, and wants the same rows, each as often, in any order. It then passed 80 of 80 repeats.
