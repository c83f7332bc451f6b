# One row under an index on a list ended every worker

**Found by** outside tests of the API and of tables: `api/05` and `tables/03`.

**How it showed.** A row of 120 KB had 20,000 elements and an included note of 50 KB. Its file committed, and each worker that started ran out of memory on it. A covered lookup of another row ended the server.

**Cause.** A batch of keys always held whole rows. The limit of 64 MiB on a row was checked before each element got its copy of the note.

**Fix.** A batch may now end in the middle of a row. `KeyColumn` decodes a list a megabyte at a time, and `KeyScan` cuts its batches by the size of the finished entries.
A row's equal keys are told by their digests in a `DigestSet`, at 16 bytes a slot, where a `HashSet` took 100 bytes an element and kept the keys. Every buffer of a scan asks an `Allowance` before it grows.
The limit of 64 MiB is gone. A row may have 4 GiB of entries, so that a small file cannot fill the store, and that error names the file and the row. Lookups have no such limit.

**What failed.**

- Counting the note in the old limit would have left debt that fails every lookup, so we did not build that.
- With slices alone, a worker of 400 MiB still died in the test. A sorter that outgrew its estimate copied its keys into a larger array, and had claimed only one of the two. It now claims both, or spills.
- A refusal of memory inside a conversion was at first reported as a damaged file, and would have marked an included value as unreadable. `api/10` showed that as 400. `SlicedKeysTest` now refuses each claim of a scan in turn.

**Cost.** A SHA-256 for each element of a row with over 16 different ones. A sort in a full heap spills a little sooner. Neither was timed.

**Tests.** `LongListsTest` in `node`, and `SlicedKeysTest`.
