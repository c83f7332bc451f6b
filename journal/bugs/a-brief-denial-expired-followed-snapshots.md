# A brief denial expired followed snapshots

**Found by** an outside test that had the lake answer 403 during one read.

**How it showed.** Three snapshots gave `expired` for good, though the source had deleted nothing.

**Cause.** Any failure to read a file that the current snapshot lacked was taken for its deletion.

**Fix.** `RemovedFile` has the sequencer look. The file must be replaced, or be missing while a current file can be seen, which also rules out a mount that is away. A denial counts as missing only once the source has expired every snapshot with that file,
since S3 denies what is absent to those who may not list. A failure on a file of the current snapshot expires nothing any more.

A sibling was found by reading: a snapshot that met a denial while it was being followed was passed over, if the next one could be read. `PassingOver` tries again, and waits a minute for a denial to end.

**Cost.** Up to nine HEADs after a failed read. A build waits, until the retention ends, for a removed file that stays denied, and a removed file that is archived or corrupt is now reported as `damaged`.

**Test.** `RemovedFileTest`, `PassingOverTest` and `AbsentLakeTest`.
