# The Java client dropped a table's `latest_by`

**Found by** the benchmark's model, in the first run with `--latest-by`. No release had it. It came with fe6251ed and was fixed in 19a5af96.

**How it showed.** A late delete removed a newer row.

**Cause.** The server sent the schema's field as `latestBy`, and the client's decoder expects snake case and skips what it does not know. So the client took the table for a plain one, and sent each delete without its value. The tests until then had used HTTP directly.

**Fix.** The field has one explicit name for both.

**Tests.** `LateEventsTest.aJavaWriterUpdatesSomeColumnsAndDeletesUpToAValue`.
