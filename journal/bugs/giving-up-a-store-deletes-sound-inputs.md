# Giving up a store deletes sound inputs

An outside test of several stores (`stores/17`) lost a data store soon after a compaction, and followed the manual. `repair --give-up STORE` expired the instant before the compaction, and cleanup deleted its four intact inputs. Nothing had said that they existed.

The address was expanded to files, which then counted as given up by name. Now it is refused for each output that still has a sound input, also through a chain of lost outputs. That refusal and a plain `repair` both name the inputs and their instant.

A test of this fix showed that the named instant cannot be read if it holds another lost file, and only five inputs were named. So `repair` now first repeats each such compaction, oldest first. The writer is deterministic, and the result is stored only if its size and its footer's checksum are the recorded ones, so vectors and index entries stay true and no record is needed. Putting the inputs back would have meant mapping later deletes from positions in the lost file.
The repeat fails after a column was added, if an input is lost too, or if another release wrote the file. Then the refusal remains, and names up to 1,000 inputs.

It costs a pass over the removed files in a repair that finds damage, and the server does each repeated compaction itself. The tests are `aRepairMakesTheLostOutputsOfCompactionsAgain` and `SeveralStoresTest.givingUpAStoreSparesTheSoundInputsOfItsCompactions`.
