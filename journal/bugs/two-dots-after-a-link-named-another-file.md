# Two dots after a link named another file

**Found by** an outside test of the command. `tidemark delete t bin/../keys.csv` deleted the keys of the file beside the link `bin`. The system opens the one beside its target.

**Cause.** `Path.normalize` strikes out `name/..` without looking at the disk.

**Fix.** `Locations.withoutDots` follows a link where `..` leaves it, and keeps all other links, since their names can give values. Input files, `import`, `export` and the folder of a followed Delta table use it. The server already refused a file's location with `..`.

**Left as it is.** `--store`, `--dir` and `--allow` are still read by their spelling. A cluster that was started with such a path has its data where that spelling leads, and would find an empty store after the upgrade.

**Cost.** One look at the disk for each `..`.

**Test.** `ImportedValuesTest.twoDotsAfterALinkLeadToTheFolderAboveItsTarget`.
