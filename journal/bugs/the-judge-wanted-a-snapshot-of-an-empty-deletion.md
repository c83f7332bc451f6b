# The judge wanted a snapshot of an empty deletion

`bin/check-history --engines` reported once that PyIceberg had loaded a snapshot from before an acknowledged deletion.

That deletion had matched no row. The timeline showed 0 files and 0 rows, and so did the judge's own model. Such a deletion makes no snapshot, so the load had the latest one, and its rows were right.
The judge's comment already said that only a change of rows makes a snapshot, but its code took every deletion for one.

A load must now show every commit, as before, and every deletion that kills a row in the model. `test_deletions.py` has both cases. The same record of 50,956 calls then passed.
