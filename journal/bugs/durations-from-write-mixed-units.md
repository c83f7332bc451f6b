# Durations that came through `write` mixed units

**Found by** a tester of [the first fix](durations-locked-in-a-wrong-unit.md). One second was 1000000000 from an import and 1000000 from `tidemark write`, in one column.

**Cause.** The command decodes Parquet itself, so no server saw the unit. An upload was checked but recorded nothing, so a table that uploads filled had no unit to be held to.

**Fix.** `RowInput`, which both routes share, reports a file's units before its first row. A server checks and records them, and the command asks it to with `POST T/durations`.
We had kept uploads from recording a unit because they may never be committed. But two parts of one commit can differ, and a refusal that names the unit loses nothing.

The first try gave 503 on a new table, which has no sequencer yet, and one immediate retry did too. The server now waits for up to 5 s, so that nobody has to upload again.

**Cost.** One more local read of each Parquet input's footer, and one request for a file with durations. A server of 0.3.0 [checks nothing](a-write-of-durations-failed-in-an-upgrade.md).

**Test.** `ImportedValuesTest.writtenDurationsKeepToOneUnit`.
