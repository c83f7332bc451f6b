# The runbook deleted a lost slot's copy

An outside test of the operator's steps found it. One slot was lost on S3, and its copy in `witness/` was sound. The table was `damaged`, and the error told the operator to delete that folder and all later slots. Ten of twenty commits were lost.

A copy stood in only for the newest slot, while that might still be on its way. We had wanted a loss to be reported. But no other batch can get a slot whose copy has won, so the copy is as good as the slot, and it stays until the same trim.

It now stands in for any slot that is missing or fails its checksum, and the table goes on with no step. Each slot that is read is checksummed once more. A fence, the first slot after a pause and slots in a folder have no copy, and their loss is reported as before.

`LostObjectsTest.aCopyStandsInForASlotThatIsLostOrRotten` shows it. The simulation's `Losses` now takes the copy with the slot, and still demands `damaged`.
