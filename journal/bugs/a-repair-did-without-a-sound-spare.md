# A repair did without a sound spare

**Found by** reading [the fix that brought spares](new-deletes-had-their-spare-in-memory.md). Scripted simulation reproduced it.

**How it showed.** Both copies of a new record of deletes were rotten, and the store briefly failed to give its spare. A plain `repair` expired the earlier instants, and `--give-up` brought the deleted rows back.

**Cause.** `NewDeletes.restore` took every error for "there is no spare", even a failed write of the copies. A sibling needed no spare: a denial of the twin counts as damage, so the first copy's rot was reported for both, and nobody waited for the denial to end.

**Fix.** The twin and the spare are each judged like the first copy, with the same patience. A copy that may come back keeps a plain repair from expiring anything. A give-up judges them before it gives anything up. A failed write fails the repair.
We read the other steps that give something up (`GiveUp`, `LostKeys`, `LostReceipts`, `LostOutputs`, `Examiner`, `FileRepair`), and found no other such place. Workers are not asked about a spare that the server is denied for a whole minute.

**Cost.** One more request for each lost object. Giving up one whose copies all keep failing waits for each in turn, so up to three times as long.

**Tests.** `SuccessorsTest.troubleWithTheLastCopy*`, with the mutations `spare-may-pass` and `spare-before-loss`.

**A wrong step.** At first any silence about a copy ended a plain repair. `UnreadableObjectTest` showed that it then no longer did its other work and named the object.

**The simulation excused too much.** A vector now counts as lost only if its spare is harmed or gone too. Only a record of a repair's shape is excused, whose horizon is no older than the last event before that repair. The excuse ends with a definite answer or with the sequencer's term, and a give-up opens none.
