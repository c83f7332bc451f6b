# An import took a file before its rename

**Found by** an outside test of the clients, as a lead. A folder's import took a complete `b.parquet._COPYING_`, `.tmp` or `.crdownload`. After the rename, the next import took `b.parquet` too and counted its rows twice. A restarted server gave `damaged` for the missing file.

**Cause.** Unfinished work was known only by names that start with `_` or `.`.

**Fix.** A folder's import passes over files that end in `._COPYING_`, `.crdownload` or `.filepart`, and over those with `.tmp`, `.temp`, `.part`, `.partial` or `.inprogress` at the end and `.parquet` before it. Any other `.tmp` may be a name for good, so such a file is named in a refusal if it is Parquet. Taking only `.parquet` would have lost the files of Hive and Trino, which have no ending. A file that is named by itself is still taken.

**Cost.** A folder whose files end in a bare `.tmp` for good must be imported by their names. A temporary name that is only random, such as `b.parquet.4f0c11aa`, is still taken.

**Tests.** `ImportPolicyTest.leavesAFileUntilItHasItsFinalName` and `namesAFileThatMayBeUnfinished`.

What this left open [is now refused](../decisions/paths-and-formats-are-never-guessed.md).
