# A checkpoint of a drop lost its kept rows

An outside test found it (`log/04`). A dropped table's rows were to be kept for a day, and were gone after nine seconds.

The drop's slot had made a checkpoint due. A checkpoint of a dropped table has no pages, since it was meant to be written only once the table's objects are deleted. A round of cleanup, or a table that was going to rest, could meet a drop in the same way.

`TableLog` now refuses a checkpoint of a dropped table that still has its files, whoever asks. We could have written the pages instead, but older nodes would still have read that checkpoint as empty. The log of such a table stays untrimmed for as long as its rows are kept.

`KeptDropTest.aCheckpointThatFallsDueWithTheDropTakesNoRows` shows it.
