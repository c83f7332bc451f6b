# Faults of other systems

Each of these public reports is a scripted test on the simulated cluster, named `reportNN...`, with a pause at the step that
went wrong. Lookups must come from the index, with no file scanned. The scenarios are ours; we did not reproduce the reports.

```sh
bin/test -pl simulation -am -Dtest='*ReportsTest'
```

| | Scenario | Report |
| --- | --- | --- |
| 1 | Cleanup deletes a file before the backfill reads it | [PostgreSQL 14](https://www.migops.com/blog/important-postgresql-14-update-to-avoid-silent-corruption-of-indexes/) |
| 2 | A write prepared before the build commits after it | [PostgreSQL's `prepared-transactions-cic` test](https://github.com/postgres/postgres) |
| 3 | A writer that has not seen the plan replaces a file | [Hudi 19869](https://github.com/apache/hudi/pull/19869) |
| 4 | A writer whose settings lack the index commits again | [Hudi 7923](https://github.com/apache/hudi/pull/7923) |
| 5 | An index is merged while a write is uncommitted | [Hudi 8223](https://github.com/apache/hudi/pull/8223) |
| 6 | A writer dies in mid-commit, and 2,000 commits follow | [Hudi 11535](https://github.com/apache/hudi/issues/11535) |
| 7 | A writer changes a value that the builder has read | [Lance 6493](https://github.com/lance-format/lance/pull/6493) |
| 8 | Compaction moves indexed rows | [Lance 8504](https://github.com/lance-format/lance/issues/8504) |
| 9 | A merge keeps the old entries of updated rows | [Lance 7359](https://github.com/lance-format/lance/pull/7359) |
| 10 | A compaction planned before an index commits after it | [Paimon 8947](https://github.com/apache/paimon/pull/8947) |
| 11 | A delete commits while its row is being compacted | [Iceberg 10312](https://github.com/apache/iceberg/issues/10312) |
| 12 | A commit lands after its client has given up | [Iceberg 3717](https://github.com/apache/iceberg/pull/3717) |
| 13 | A paused sequencer wins a slot that cleanup has deleted | [SlateDB 352](https://github.com/slatedb/slatedb/issues/352) |
| 14 | Keys that UTF-16 and UTF-8 order differently | [Hudi 18941](https://github.com/apache/hudi/pull/18941) |
| 15 | Null, the empty string and the word | [Hudi 13605](https://github.com/apache/hudi/pull/13605) |
| 16 | Separators inside composite keys | [Hudi 7342](https://github.com/apache/hudi/pull/7342) |
| 17 | An indexed column's type changes: refused here, and narrower files are widened | [Hudi 13595](https://github.com/apache/hudi/pull/13595) |
| 18 | Decimals of any scale, and 38 digits | [Hudi 12993](https://github.com/apache/hudi/pull/12993) |
| 19 | NaN, both zeros and long text | [Hudi 18792](https://github.com/apache/hudi/pull/18792) |
| 20 | Microseconds, and zone offsets with seconds | [delta-kernel-rs 1003](https://github.com/delta-io/delta-kernel-rs/pull/1003) |
