# A repair missed what cleanup had taken

Seed 25640 of the simulation found it. `tidemark repair` of a sound table failed with `damaged`, and named a shard of the delete log.

A repair holds no pin. It read the shard, and its look at the twin was delayed for five seconds, in which a merge replaced the shard and cleanup deleted both. `TwinRepair` took the twin for lost, and failed to copy the shard. The other steps of a repair already ask whether the table still needs what they miss, and now this one does too. It costs nothing otherwise.

`TwinsTest.aRepairDoesNotMissWhatCleanupTakesBetweenItsLooksAtTheTwoCopies` shows it for keys, shards and vectors.
