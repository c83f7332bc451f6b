# A listing beside a trim found no checkpoint

An outside test found it (`leads/03`). A server that was behind a trim answered `damaged` for a sound log.

A folder is listed in two steps: the names, and then each one's size. A trim between them took the old checkpoint, and the new one was not among the names. The same empty listing could tell `TableLog.started` that a table never existed, which cleanup asks before it deletes a staged table's files. Witnesses and entries of the wake schedule replace each other in the same way.

There are three fixes, since a store such as MinIO may list in two steps too.

- A folder's listing looks for new names whenever one has gone under it.
- A listing of checkpoints that falls short of the known boundary is repeated for as long as the boundary rises.
- A log with a boundary has started. Boundaries are never deleted.

The last costs one more request for each new table. `LostObjectsTest.aListingBesideATrimHidesNoLog` and `FolderStoreTest.aListingSeesAnObjectOrTheOneThatReplacesIt` show them.
