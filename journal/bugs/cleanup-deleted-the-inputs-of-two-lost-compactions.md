# Cleanup deleted the inputs of two lost compactions

**Found by** an outside test of the operator's tools. A data store was lost that held the outputs of two compactions, of which the second had taken in the first. Cleanup kept the instant between them, which cannot be read, and deleted the four intact files that the first had replaced.

**Cause.** `Replacements` keeps a compaction's inputs while its output is flawed. It passed over an output that had left the table, because a later compaction had read it. That says nothing once the later output is lost too.

**Fix.** It follows each output through the compactions that took its rows, and keeps the inputs if every one of those outputs is flawed.

**Cost.** Cleanup now reads every output once before its inputs expire, also one that has been replaced.

**Test.** `LostOutputTest.cleanupGoesBackThroughLostOutputsToTheLastSoundRows`. Its case with both outputs lost failed before the change.
