# An emptied store was listed as empty

Seed 32425 of the simulation found it. `tidemark clean` succeeded, and left a plan's copy of rows whose instant had expired. A purge could have reported an erasure in the same way.

A data store had just come up with the wrong disk. `WatchedStore` doubts a missing object and asks for the store's claim, but it believed an empty listing. Only a node that had already missed an object knew that the store was away, and the worker that listed for cleanup had not.

Now an empty listing of a data or upload store is doubted too: the claim must be there, and the folder is listed again. That costs two more requests for each such listing, and nothing with one store.

`SeveralStoresTest.oneThatShowsNothingIsNotListedAsEmpty` shows it.
