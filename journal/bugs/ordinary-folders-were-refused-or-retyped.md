# Ordinary folders were refused or got another type

A tester of the fixes for misread values compared imports with those of 0.3.0. Each fix had been broader than its bug.

| What showed | Cause | Fix |
| --- | --- | --- |
| Text beside unmarked text became `binary`. | Types were widened without a look at the values. | It is `string` unless some bytes are not UTF-8. Only such folders are read once more. |
| `timestamp` beside `timestamptz` changed its type. | The same, though either type holds both. | The first file decides, as in 0.3.0. |
| GeoParquet 1 was refused. | A rewritten file lost its note. | It is `binary` again, and `GeoNotes` carries the note through compaction and export. |
| A duration column of only nulls refused its folder. | Only the schema was asked. | Statistics show that it has no value, so it has no unit. |
| `_tmp_123/` refused its folder. | The names of leftovers had been narrowed for `_temp_readings/`. | A job's number or UUID marks a leftover. |
| `month=01` was refused after `month=12`, with a false reason. | 0.3.0 kept no note of declared types, and we took that for a guess. | Parts of a time always take zeros. The refusal of others claims no more than is known. |

We could not tell GeoParquet from DuckDB's geometries, whose refusal another test accepts: DuckDB writes GeoParquet 1.0. So the note had to be kept.
Width alone cannot tell `hour=07` from `zip=00501`, so the column's name decides.

Left as they are:

- A table of 0.3.0 refuses `store=0042` in a declared `long` if none of its retained files has such zeros. Nothing tells it from a guessed column.
- A file that lacks a column which a folder above the imported one names is refused, because a later commit would give it that folder's value.
- Written rows have no `geo` note until they are merged with a file that has one.

The tests are in `ImportedValuesTest`, `ForeignTimesTest` and `ImportPolicyTest`.

**Cost** (by reading, not timed). A folder that mixes marked and unmarked text is read once more.
