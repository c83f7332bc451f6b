# A rotten delete file for Iceberg readers is never mended

**Found by** an outside test of operations (`known-bugs/stores/04`). It is open, and no fix has been tried.

**Cause.** `MetadataFolder` takes a delete file for sound if it exists. `ListCheck` reads only lists and manifests. Readers fail, and get no wrong row.

A fix must read these files now and then, both for plans and behind manifests that are not written again. A table can have one for each data file, so doing that within a load needs measuring first.
