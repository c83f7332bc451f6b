# An added column kept a lost file lost

**Found by** a tester of the operator's tools. After a store was retired, `repair` could not write a compacted file again from its sound inputs if a column had been added since.

**Cause.** It wrote today's columns, and only the very same bytes are accepted.

**Fix.** It also tries without the columns that the retained history shows as added. Each try reads the inputs once.

**Test.** `SeveralStoresTest.aRepairMakesTheLostOutputsOfCompactionsAgain`. `givingUpAStoreSparesTheSoundInputsOfItsCompactions` relied on this bug to keep its file lost, and now hides an input instead.

## So did an upgrade

The same tester saw that a file which `461ac376` had compacted did not come out the same, so the table stayed `damaged`.

**Cause.** The footer names its writer's version. That one digit was the only difference.

**Fix.** A rewrite also tries the footer with the name of 0.4.0, which costs no second read of the inputs. Files of releases before 0.4.0 are still only named.

**Test.** `CompactorTest` holds the size and checksum that the writer of `461ac376` gave, so it also fails if the writer's bytes ever change.
