# Scans of huge values end a server that has cached large footers

**Found by** `CountedMemoryTest`, while the test of [large footers](large-footers-killed-every-server.md) shared its server of 320 MiB. It is open.

**How it shows.** Forty scans at once of one value of 12 MiB end the server with `OutOfMemoryError`. That happened in three runs of the tests, and several others passed. With the two tests on servers of their own, it has not happened.

**Cause.** Not proved. Before the scans, 86 MB were live, most of it cached footers. During them the heap stayed at 96 to 100% after full collections, though reads may count only 120 MiB. So a huge value probably has copies that nothing counts.

**What was tried.** The cache was made to give way once reads held a quarter of the heap. The heap stayed as full, and the server died again, so that change was dropped.

**Test.** `known-bugs/files/53` runs the same steps on real processes. A longer form of it did not show the death in its one run, so it is only reported.

**Cost.** None, since nothing changed.
