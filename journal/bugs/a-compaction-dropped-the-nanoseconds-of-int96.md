# A compaction dropped the nanoseconds of INT96 times

**Found by** reading the journal against the promise that imported values survive compaction. A tester's `suspects/09` showed a second fault: Trino rounded such a time where Tidemark cuts it, so a compaction changed Trino's answer.

**Cause.** [Reads cut INT96 to microseconds](one-int96-time-stopped-an-index.md), and a compaction wrote what it read. Once the released original was deleted, the nanoseconds were gone. Only Arrow's readers got copies with the cut times.

**Fix.** A compaction looks for nanoseconds in its inputs' live rows, and stores those columns as INT96 again. [The decision](../decisions/keeping-the-nanoseconds-of-int96.md) has the options. Every client that may be Trino finds copies in its manifests.

**Cost.** It is in that decision.

**Tests.** `FineTimesTest`, and `ManifestReadersTest.noManifestNamesAFileWithNanosecondsInInt96`.
