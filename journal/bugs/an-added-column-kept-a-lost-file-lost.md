# An added column kept a lost file lost

**Found by** a tester of the operator's tools. After a store was retired, `repair` could not write a compacted file again from its sound inputs if a column had been added since.

**Cause.** It wrote today's columns, and only the very same bytes are accepted.

**Fix.** It also tries without the columns that the retained history shows as added. Each try reads the inputs once.

**What remains.** A file that `461ac376` compacted does not come out the same, so `repair` names its inputs instead.

**Test.** `SeveralStoresTest.aRepairMakesTheLostOutputsOfCompactionsAgain`. `givingUpAStoreSparesTheSoundInputsOfItsCompactions` relied on this bug to keep its file lost, and now hides an input instead.
