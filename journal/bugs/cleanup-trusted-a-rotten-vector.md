# Cleanup trusted a rotten vector

An outside test of our own caveats showed it (`caveats/37`). A new deletion vector and its twin had the right length and wrong bytes. Cleanup deleted the sound vector before them, so the earlier deletes were recorded nowhere. Settling and merging the delete log had the same gap: only a compaction's output was read before its inputs went.

- The sequencer now reads a job's new vectors and shards back before it records them. A damaged one fails the job, which runs again.
- Cleanup deletes a record of deletes only once it has read every later one that the table names.
- The sequencer holds up to 4 MiB of those bytes for each table until then, and writes both copies again if neither can be read.

If its term has ended in between, the newest deletes are lost with their two copies. Reads then fail with `damaged` as before, and the earlier objects stay in the store until the repair. `repair --give-up` does not use them, since the state no longer says which part of them belongs to which file. To keep that, each file's entry in the pages would need a second vector, which we did not build.

A round of settling, a fold and a deletion by condition each take one more round trip. Cleanup reads each new object once more in each term. Followed tables skip that, since their source has their deletes.

`SuccessorsTest` shows the three rules for shards and vectors.
