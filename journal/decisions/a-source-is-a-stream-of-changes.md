# A source is a stream of changes

The engine's interface to a source was Iceberg's under other names: it listed manifests, compared their counts and applied sequence numbers. Delta Lake has none of these, but gives the adds and removes of each version.

A reader now gives `changes(from, to)`, a snapshot's files in `parts` that workers read by themselves, a `census` to check both, and its rule for which deletes apply. Manifests are known only to the `iceberg` module.
The simulation's source implements the same interface from plain lists, which is some evidence that it is neutral.

| Option | Verdict |
| --- | --- |
| One `filesAt(version)` that returns every file | One worker would read 240,000 entries, and nothing could stop a list that is too long for the heap. |
| New messages for the new interface | Both sets would have to be kept until level 3 is gone. |
| **The old messages under new Java names** | Chosen. A 0.4.0 worker or sequencer takes part as before. The price is that a `SourcePart` has five fields which only Iceberg fills. |
| The reader resolves all deletes itself | Equality deletes are found through our own indexes, which only the engine has. So the engine proposes files, and the reader's rule confirms them. |

The comparison of manifests has left the simulation with this move. `SourceClaimsTest` and `FollowTest` check it on real manifests.

For Delta, a version would be the sequence number, a vector a file of position deletes that names its data file, and a part of a checkpoint a part. An inline vector has no place yet.
