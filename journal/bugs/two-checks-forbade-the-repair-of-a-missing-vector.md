# Two checks of the simulation forbade the repair of a missing vector

**Found by** CI at 44a5256e, as seed 1624: "A sound vector was replaced at 289".

**Cause.** The checks were wrong, and the product was not. `Repairer` assumed that no vector is ever lost, but `RottenOutputs` had begun to make the store answer "missing" for both copies of a new one. In this seed a deletion then removed the vector's file, and the operator ran `repair`, which expired the instants that needed the lost vector, as it is meant to.

Behind that lay a second failure: "An input of ... was deleted while it could not be read". The state still named the file and its vector, though no retained instant had them, so cleanup rightly deleted the earlier vector.

**Fix.** `Repairer` allows a repair's record only if each vector that it replaces had no sound copy while a repair could be running. A record with no vector needs such a loss in a file that was removed but retained. Reads that merely fail still excuse nothing. `RottenOutputs` demands the inputs of a vector for as long as a retained instant needs it. The workload and the faults are the same, so the seed still has that repair at instant 289.

**Cost.** None.

**Test.** Seed 1624 fails with either of the old checks, and passes with the new ones.
