# Typed faults

## The problem

Whether a store had failed was decided by `getMessage().contains("Cannot read ")`, and which object by searching the message for every location of the table: 125 ms for each failed read at a million files.
Every `invalid` counted as a denial, so "Cannot read F: it is ORC" was one. Between nodes a denial travelled as the words "The store refuses worker". These tests fed giving up, repair and the failing of builds.

## The type

`StoreFault` has a kind (failed, throttled, denied, away) and the location that was to be read. `S3Errors` and `FolderStore` make it, and it replaces three exception classes.
Missing, corrupt and changed objects stay `DamagedObjectException`, which had a location already. One sealed type for all six would have put "the store answered" and "the store did not" into one catch, and that is the line that matters.
An error that wraps a fault keeps it as its cause, so code asks `StoreFault.is(kind, error)` and need not know who wrapped it. A file that is too large for a heap is a field of `NoRoomException`.

## Between nodes

| Option | Verdict |
| --- | --- |
| A new field of `Failure`, at level 4 | An older server cannot decode it, and a worker does not know the cluster's level. Replies between servers would need a gate too. |
| The existing `location` field | Older nodes take any failure with a location for damage. |
| Parse an older worker's words at the edge | It keeps the code that was to go. |
| The result's `value`, which a failure leaves empty and no release reads | Taken. It needs no level, and works between any two new nodes of a mixed cluster. |

An older worker's text blames no object. So its tasks are tried again, and a bad sector that only it meets is passed over after the upgrade. One case would have become unsafe: its brief denial would have failed a build after 10 s and not 60.
So below level 4 every `invalid` gets the longer patience. Two comparisons with constants stay, since they are how released nodes encode a missing object and a wrong digest.

## Proofs

Taking out a file, replacing lost deletes and replacing lost receipts take a `LossInquiry.Proof`, whose constructor is private. The other final steps have other evidence than a lost object, so each has a proof of its own.

| Step | Its proof is made by |
| --- | --- |
| Failing a build | `BuildInquiry` |
| Expiring instants and uploads by age | `RetentionInquiry` |
| Expiring a followed table's history early | `RemovalInquiry`, `SourceChecks` or `Mirror`, one for each kind of the sealed `ExpiryProof` |

The records are stored and public, so they cannot ask for a proof. `ArchitectureTest` lists the classes that may make them.
Voiding clients' abandoned files and renewing a changed file take none, and `Mirror` makes its proof on the follower's word when a column's type has changed.

Two more places read a message, but not for its wording. `Follower` asks whether two failures in a row have the same text, and `Unerased` whether a failed index's stored reason holds a path.

## Less than the whole node

`Task.run` takes a `NodeContext`, so every task named it. A `StorageTask` and a `SourceTask` get only a `Storage`, which took the source files that name it from 96 to 64. `ArchitectureTest` refuses a class that takes it, uses only its storage and passes it to nobody who takes it.
With this change and the last three proofs, 30 seeds of the simulation gave the same 1,786,606 steps and the same digest as without.

## A race in a test

A commit sends each small read twice and waits for the first answer. `UpkeepTest` cleared its list of reads after a commit, and the loser could arrive later. Waiting for the loser would undo the gain, and skipping it once the other has answered only narrowed the gap.
The test now leaves out the reads that come through `DoubledStore`, whenever they arrive.
