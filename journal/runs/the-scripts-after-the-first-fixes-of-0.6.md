# The scripts after the first fixes of 0.6.0

These ran once, on the product's code of the commit that added this file.

| What | Result |
| --- | --- |
| The 69 scripts of losses, wrong answers and security | 66 pass. `sql/07` and `sql/09` still show, as on a plain Iceberg table. `suspects/04` cannot set its case up, and [has a port](../decisions/ported-scripts.md#after-060). |
| Their controls | 67 pass. `suspects/04` and `16` wait for exactly level 6, and have ports. |
| 127 older scripts, of imports, files, defaults, following and Iceberg clients | All pass. Their controls and the other older scripts were not run. |
| 17 of the 32 open scripts that were copied to known-bugs/ | All still show their bugs. The other copies were not run. |
| `bin/tidemark demo` | 808 lookups after 195 commits, with no fault |

An earlier run of all tests, on a machine with up to seven times as much work as cores, had seven failures. Two were plain mistakes, in a commit's error and in a test that met a plan's new empty delete file. One lacked `promtool`, and [`ManyDeletesTest` timed out](../bugs/a-test-of-many-deletes-timed-out-under-overload.md) as it has before under overload. The others are [a backup's false alarm](../bugs/a-backup-called-an-unlisted-object-missing.md), [a cache's size](../bugs/a-test-read-a-caches-size-too-soon.md) and [a scan by false bounds](../bugs/engines-dropped-an-indexs-rows-by-false-bounds.md).

`FlinkTest.aKilledJobRestores…` failed twice on three busy cores, since its job had ended before the kill. It passed with the whole machine, and its race is still there.
