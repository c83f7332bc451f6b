# Giving up a store deletes sound inputs

An outside test of several stores (`stores/17`) lost a data store soon after a compaction, and followed the manual. `repair --give-up STORE` expired the instant before the compaction, and cleanup deleted its four intact inputs. Nothing had said that they existed.

The address was expanded to files, which then counted as given up by name. Now it is refused for each output that still has a sound input, also through a chain of lost outputs. That refusal and a plain `repair` both name the inputs and their instant.

Putting the inputs back would spare the operator the export. It was not tried: later deletes go by positions in the lost file, and would have to be mapped back.

It costs a pass over the removed files in a repair that finds damage. The test is `SeveralStoresTest.givingUpAStoreSparesTheSoundInputsOfItsCompactions`.
