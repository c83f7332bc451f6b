# Paths gave other values than their writer meant

Outside tests of imports found seven ways, each with status 0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `depot%3DLHR` gave null | The commit looked for `=` before it decoded the URI. | It looks at the checked location. |
| A link in a partition gave null | A file is known by its real path, and only links below a named folder were compared. | A listing keeps a link's spelling, and the commit refuses it if a column's value would differ. |
| `account=007` replaced `account=7` | Only the first import tested that a value survives its guessed type. | Later ones do too. A property lists the columns that a user declared, where `hour=07` is right. A key takes one spelling of a value. |
| DuckDB's `NULL` was text | Only Hive's name for null was known. | The footer names the writer. DuckDB 1.5 writes `NULL` for text and reads it as null, so that is refused. |
| Binary was read as Base64, and `%FC` and `%F6` merged | Values were decoded to text, leniently. | They are bytes until the column's type is known. |
| A folder above the table counted only in later imports | The first import looked below its folder alone. | It refuses a file for which the two readings differ. |
| `.day=1.bak/` was taken and `_temp_readings/` skipped | The patterns were too wide. | Both are refused by name. |

The lead about fastparquet was true: it escapes nothing, so its values are no longer decoded. An Iceberg append of a file that needs its path gave null, and is refused.

We first meant to take a link's own values. But a store that keeps files by content links two partitions to one file, and the ledger would then drop the second.

Every commit of `files` now resolves its paths once more. Spellings in a key are compared with those of the retained files, so a compaction makes the table forget them.
A fastparquet value with a slash in it is still cut there. The tests are `PathValuesTest`, `ImportedValuesTest` and `ImportPolicyTest`.

**Cost** (by reading, not timed). A commit of `files` resolves its paths once more, and some folders that 0.3.0 misread are now refused.
