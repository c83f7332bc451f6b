# `--output` lost lines and modes

**Found by** an outside test of the clients.

**How it showed.** `-o /dev/stdout >> all.csv` erased the earlier lines. A file of mode 600 became 644. `--count` wrote no file, so the old count stayed there.

**Cause.** The command followed every link to its end and renamed a new file over that. A count did not go through that code at all.
By the same cause a hard link was parted from its twin, a link to a file not yet made was replaced, and a read-only file was overwritten.

**Fix.** Links are followed one at a time, and a descriptor is written to, never replaced. The pending file starts as a copy of the old one, which brings its mode, owner and access list.
If renaming would still change its owner or its links, the complete result is copied into the old file.

**Cost.** An existing file is copied once before it is replaced. A file with several names is not replaced atomically.

**Test.** `RealShellTest`.
