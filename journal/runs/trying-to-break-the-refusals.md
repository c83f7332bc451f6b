# Trying to break the refusals

The fixes after 0.5.0 were tried by someone who had written none of them, on real processes, with inputs that their scripts do not use. Each case ran once, and none under load or faults.

## What did not hold

| Case | Outcome |
| --- | --- |
| A `name=value` folder that only a link's path has, and a first import of `Region=uk` with `region=fr` | Rows of one key replaced each other. [Fixed](../bugs/links-and-named-files-passed-the-checks-of-paths.md). |
| An import of named files after an overwrite | An index gave the old and the new row. Fixed there too. |
| An overwrite of a file that a compaction had copied | The import adds the rows again. **It stays**, as `journey/94`. The cure is a refusal with an option for originals that were deleted on purpose. |

All three lay at entrances that the first fix had not tested. Two smaller things stay as they are:

- While a server of 0.5.0 follows a Delta table with zoneless partitions, an upgraded one beside it still serves the guess of UTC. The refusal came once the old one was gone.
- A `.csv` for `--values-from` whose first line names no column is read as a list, with that line as a value.

## What held

| Area | Tried |
| --- | --- |
| Levels of folders | Commits of files, imports, `write`, `delete`, `table create --from` and first imports. Upper case, escapes, an empty value, a plain folder in between, `..`, a link into such a folder, and `s3://` and `s3a://` on MinIO. |
| Formats | A scan's document as it is, and pretty-printed with sorted fields, for `write` and `--from`. A `.txt` of values. |
| Delta's zones | Four spellings with no zone, an offset, nulls, `timestamp_ntz`, the hours that clocks skip and repeat, abbreviations of zones, and such a time that first comes later. After an upgrade, reads by instant, with a lag and by an index were refused until the zone was named, and then right. |
| Appends | PyIceberg through a second server, with composite keys of nine types, each with and without an index. `-0.0` against `0.0`, a key twice in one transaction or a new table's, deleted, rewritten and compacted keys, and an imported key from a path. Four writers raced for 25 keys, and each had one winner. Spark's `INSERT` of a live key, and an append beside a sequencer of 0.5.0. |
| Defaults | Eight types, a struct's field and one in a list, against Spark's own reading. Indexes on them and covering them, on a new table and one that 0.5.0 followed. Then promoted, renamed, changed and dropped. Spark's filters through plans and manifests. |
| Purges | The reports for followed Iceberg and Delta tables name the source, and advise only its own expiry. |
| Restarts | Instants of 16 digits in the command, Iceberg's sequence numbers, and time travel by snapshot and time in Spark and by snapshot in PyIceberg. A stream's checkpoint, an incremental read and an old handle's append across the skip. Skipped instants were refused. |
| Late copies | A `clean` with a header from before the restart expired nothing later. A late setting of `ignored_folders` put nothing back. |
| Old handles | PyIceberg and Polars were refused after another handle's load, also across a restart, and after the table was made again. |
| Upgrades | Stores of 0.5.0 at levels 3, 4 and 5, with a dropped, an imported and a building table, and from level 4 followed ones. All opened with the right rows. A node refused to start beside level 4, and ran beside level 5. |

## Not tried

Flink, Trino and the connectors; Iceberg Java apart from Spark; retries after a lost reply; equality deletes by a column with a default; tables that were resting at the upgrade; the status page in a browser; lookups by the Python client after a skip; and `max_lag_ms` in an outage.
