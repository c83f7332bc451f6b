# Durations locked in a wrong unit

A tester imported nanoseconds with 0.3.0 and microseconds after the upgrade. The table recorded microseconds, and then refused the files that matched its rows. `write` escaped the check altogether.

- **Cause.** A missing property was taken for a table with no durations, and only imports knew of the property.
- **Fix.** The oldest file with a value gives the unit. If it cannot, as after a compaction, nothing is recorded. Parquet that is uploaded over HTTP is held to a recorded unit.
- **Cost.** A table with no recorded unit reads up to 32 more footers, usually one, for a commit of files with durations. A table with one reads an upload's footer twice.
- **Left.** Uploads and `tidemark write` needed [a second fix](durations-from-write-mixed-units.md).
- **Tests.** `ImportedValuesTest.aTableWhoseUnitIsUnknownIsNotHeldToALaterOne` and `aColumnOfDurationsKeepsToOneUnit`.
