# A followed column was null, or had another value than in Spark

**Found by** an outside test of followed tables, with `add_files`.

**Cause.** A file with no field ids was bound once, by the name mapping of that moment. And a partition's value was used only if the file lacked the column, where Iceberg's readers always use it.

**Fix.** A partition's value always wins. A null one leaves the column bound to no field, which 0.3.0 also reads as null. When the mapping changes, the files with no ids are bound again, and those that differ get new ids, so ready indexes take them in as debt. The earlier instants then expire, since they hold the old values. Plans use no index until that is done.

**Not mended by itself.** A file that 0.3.0 took in, that has field ids and disagrees with its partition. Finding those would mean reading every file of every partitioned table. Following the table anew mended it, and later [the migration](what-earlier-releases-left-in-the-store.md) did, for the files from before level 3 alone.

**Cost.** The footers of the files with no ids are read at each change of the mapping, and once after the upgrade. Each file of an identity partition keeps its values in the table's state.

**Tests.** `FollowTest.aColumnThatTheNameMappingGainsIsReadFromOldFiles`, `aPartitionsValueBeatsTheFiles` and `partitionsOfEveryTypeGiveTheirValues`.
