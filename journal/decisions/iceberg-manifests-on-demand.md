# Iceberg manifests are written on demand, and not for clients that plan on the server

## The problem

An Iceberg snapshot must name a manifest list that exists, and its manifests must name a position delete for every superseded
row. A Tidemark commit writes neither. Worse, the rows that a commit supersedes are unknown until settling finds them, minutes
later, which is what lets writers write blind. And a Java append loads the table three times: before, in the reply, and after.

## Options

| Option | Why not, or what it cost |
| --- | --- |
| Serve the last settled instant | Minutes stale, and a client must read its own writes. Not built. |
| Equality deletes for the tail | PyIceberg refuses them. Not built. |
| Manifests for every commit, in the background | Settling after every commit, also when nobody reads. Not built. |
| Manifests on every load (`e58da87`, with `--warehouse manifests`) | 200 writers on a keyed table, 8 cores: commit p50 **114 s** over 300 commits, and 233 MB of metadata. |
| The same, with concurrent loads sharing one | p50 7 s. That was on 32 busy cores, so only the order of magnitude compares. Kept, for clients that need manifests. |
| None for clients that plan on the server, above 1 million keyed rows (`1fd7702`) | p50 87 ms but p90 4.7 s over 400 commits on a busy machine. While the table was young, 80 snapshots got manifests, with 3,240 delete files. |
| **The same, above 65,536 keyed rows or 256 files** | p50 62 ms, p99 130 ms over 2,000 commits, and 52 KB of Iceberg metadata. |

My wrong guess was that a million keys are cheap. One pass over them is, but hot keys put a new dead row in nearly every file
with every commit, so each snapshot rewrote nearly every delete file.

## What makes it safe

A client that plans on the server still copies its parent's manifest list when it appends, but opens no manifest. So a snapshot
without manifests gets a real list that names one missing manifest, whose file name says which option to set. An empty list
would have worked for writers too, and would have shown every other reader an empty table with no error.

That did not stop [incremental readers](incremental-iceberg-readers.md), which now have lists of their own.

The server tells such clients by their version header. If that is wrong, the result is this error or a slow load, never a wrong
row. Small tables always get manifests, so that trying metadata tables or `StaticTable` on a first table just works.

## Names instead of coordination

A file's dead rows only grow, so (file id, count) names a delete file exactly. Manifests are named by a digest of their entries
and cover fixed blocks of file ids. Any server can therefore write any of them with put-if-absent, and consecutive snapshots share
nearly all. They lie in a folder for the snapshot's hour, which cleanup deletes when that hour's last snapshot has expired. That
needs no record and no reference counts, and costs a rewrite each hour for tables that are read through manifests.

On a table of 240,000 files with no key, on a busy machine, a load took 11 ms for a planning client. With manifests it took 6.5 s
the first time and 2 s after a further commit, before unchanged blocks were cached.

## History

A load lists the last 100 snapshots, with no gaps. Thinning older ones would have reached further back, but `TIMESTAMP AS OF`
picks the nearest listed snapshot, so it would have returned older rows than were asked for, silently. The name `table@instant`
reaches the rest.

## Which snapshots get manifests

On a large table only the latest do: 4,096 divided by its files, where 4,096 keyed rows count as one more file, and at least the current one. Loads of a keyed
table that queue up share one, with manifests for the current snapshot only.
