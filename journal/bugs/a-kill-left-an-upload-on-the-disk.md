# A kill left an upload on the disk

**Found by** an outside test of the operator's tools, as a lead.

**How it showed.** A server with no `--dir` was killed during an upload of Parquet. The bytes were still in the temporary folder after its restart.

**Cause.** Each start made a new folder, and emptied only that one.

**Fix.** The file loses its name before its first byte is written, and is read through the open channel. That also covers a node that never comes back. An empty folder stays.

**Cost.** None was measured.

**Test.** `SpoolTest`.
