# A second `cluster up` forgot `--store`

**Found by** a tester of the operator's tools. After `up --store S` and `down`, a plain `up` started an empty cluster in the folder's own store, and overwrote the only note of S.

**Fix.** It refuses, and names S. It does not reuse S by itself, because the folder may be a copy that must not join the original's store.

**Cost.** None.

**Test.** `LocalClusterTest.aSecondStartDoesNotFallBackOnAnEmptyStore`.
