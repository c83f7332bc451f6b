# A lost witness counted as none

An outside test of our own caveats showed it (`caveats/10`). The newest slot was lost with the table's witnesses. A server that had no note of that slot served the table without an acknowledged row, and committed on. A server with no `--dir` kept no notes at all.

An empty witness meant "nothing is known", since old releases wrote none and a sequencer may die before its first.

From level 5 on, a slot is stored only once the witness has an entry, and the highest entry is never deleted. So such a log with no witness is `damaged`, [until `tidemark restored`](an-earlier-restore-excused-a-lost-witness.md). A server with no `--dir` now keeps its notes in the user's state folder.

We first excused a log of one slot, and the simulation lost all the others. So a new table takes one more put. To lose only the witnesses, which did no harm before, now takes `tidemark restored`.

One case has no fix. The newest slots are lost with their copies and with just their own entries of the witness, and no server or client that saw them comes back. Compare two histories that both reach slot N, and in which a part is then uploaded:

1. The sequencer dies before it writes slot N+1. Nothing was acknowledged, and the table must go on from slot N, also on servers with empty disks.
2. It writes slot N+1, its copy and its witness entry, acknowledges the commit, and dies. Those three objects are lost.

The store and every remaining node then hold the same bytes, and the second history needs `damaged`. A fourth object for each commit would only lengthen the list of what must be lost.

`LostObjectsTest.aWitnessThatIsGoneShowsALossToo` shows it, and so does the simulation's `Setbacks`.
