# An unchanged source was read whole at every look

**Found by** a tester, with `estate/08`. Of 300 resting tables, 226 were sent whole in each 30 s. With a Hadoop catalog every look parsed the file.

**Cause.** Iceberg's REST client sends an ETag only for the 100 tables whose metadata it keeps. Nothing remembered a Hadoop table's file.

**Fix.** `MetadataLoad` carries the known version through every kind of catalog, and ends the load when that is still current. For Hadoop the version includes the store's tag of the file, since a table that is made anew reuses its names.
From level 7 a resting table's entry in the wake schedule has the version too, so a server that starts reads only what has changed. The script now sees 322 replies of 304, and no other.

**Cost.** The first load from Hive, JDBC or Glue asks for the file's size first, to claim its memory.

**Tests.** `SourceBudgetTest`, and `IdleTablesTest.aRestingTablesHomeIsToldTheVersionOfItsSource`. Only the script was run on the old code, and it failed there.
