# A lost witness counted as none

An outside test of our own caveats showed it (`caveats/10`). The newest slot was lost with the table's witnesses. A server that had no note of that slot served the table without an acknowledged row, and committed on. A server with no `--dir` kept no notes at all.

An empty witness meant "nothing is known", since old releases wrote none and a sequencer may die before its first.

From level 5 on, a slot is stored only once the witness has an entry, and the highest entry is never deleted. So such a log with no witness is `damaged`, until a restore excuses it. A server with no `--dir` now keeps its notes in the user's state folder.

We first excused a log of one slot, and the simulation lost all the others. So a new table takes one more put. To lose only the witnesses, which did no harm before, now takes `tidemark restored`.

One case is left. The newest slots are lost with their copies and with just their own entries of the witness, and no server or client that saw them comes back. The store and every node are then exactly as if the sequencer had died before that commit, when the table must go on.

`LostObjectsTest.aWitnessThatIsGoneShowsALossToo` shows it, and so does the simulation's `Setbacks`.
