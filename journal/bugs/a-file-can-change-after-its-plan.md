# An imported file can change after its plan

This is known from the design. A file that its owner rewrites between a plan or load and the client's own read gives that client the new file's rows.

**Cause.** The client opens the file itself. Neither a plan nor a manifest has a place for an ETag or a version, and no stock reader checks one.

**Fix.** None is possible short of copying every imported file. Each plan and load checks the files, so only a query that is already running is misled. Any Iceberg table is worse off: after `add_files` of ids 1 and 2 into PyIceberg's SQL catalog, and a rewrite of that file with 7 and 8, a later scan gave 7 and 8 with no error.

**Cost.** None.

**Test.** None, since nothing changed.
