# Telling that a data file is still the same

## The problem

Deletion vectors and index entries name rows by position, so a file that others can write must keep its exact bytes. The first
release pinned each such file by its ETag, inside its own reads. That failed in three ways, each reproduced from outside.

- **Too lax.** Export and the Iceberg catalog hand files to readers that check nothing. With ids 1, 2, 3 imported, 1 deleted and
  the file rewritten as 3, 2, 1, an export exited 0 with 2 and 1.
- **Too strict.** A byte-identical restore changes the ETag, on a folder always and on S3 when the parts differ. The table was then
  unreadable for good, even for files that Iceberg clients had written into our own store.
- **Too wide.** One unreadable file failed every round of settling, and compaction and erasure run only after settling.

## Why no test saw it

The damage test asked only scans and lookups, the paths that did check. The simulation's store made its ETags from the bytes, so a
restore could not change one, and it lost only runs, never a data file. Our test files came from our own writer, whose footer holds
a checksum of the pages, so no test had two files with one footer. Nothing restored a store that Iceberg clients had written to.
`PlainFile` now makes files whose every order of rows has one size and footer, and the simulation hides data files from the nodes.

## What counts as proof

| Option | Cost | Verdict |
| --- | --- | --- |
| Size and footer | Nothing | Unsound: plainly encoded rows in another order have both. Kept as a first filter. |
| Size and modification time, which `cp -p` keeps | Nothing | Unsound: two writes in one clock tick share a time, and S3 has none to keep. |
| A digest of every file at import | 120 TB read, against a 200 s target for import and both builds | Rejected. |
| A digest of files up to 256 KiB at import | No further request: the read replaces the one for the footer | Taken. |
| Digests in the background | 256 MiB a round, so at most 370 GB a day | Taken. It covers a table of 100 GB in 7 hours, and 120 TB only in a year, so `repair --digest` does it on request. |
| Making the old S3 ETag again from the new bytes | One MD5 pass for each guess at the part size, at most six | Taken. It needs nothing recorded, so it also serves old tables and huge ones. It fails under KMS encryption and on folders. |
| No proof, but forget all that depends on positions | Index the file again, and expire the instants before | Taken where the file has no dead rows. |
| Comparing each row's key with the record-key index | A pass over the index, and a tie to its layout | Not built. It is the one proof left for a file with dead rows, no digest and no MD5. Today that takes `--trust`. |

These costs are arithmetic, not measurements.

A file that is indexed again gets a new id, as compaction's output does. Masking it in its runs would have kept the history, but a
merge or a build in flight could bring the old entries back. Its old instants must expire at once: a new build covers every retained
file, and would fail on the old id.

The first plan for our own store was to drop the ETag there. That would have lost a check that the release had, for a client that
writes one name twice. So a read that meets a new ETag checks the digest once and goes on. With no digest yet it accepts the same
size and footer, because a restore must need no step and nobody else has business in that folder.

## Handing files out

A plan checks each of its files that has an ETag, and an export copies under the ETags that the server has just checked. Loading a
table must not fail, because writers load it too, so its manifest list names a manifest that does not exist and whose name says why.
Nothing is cached, as a file can change at any time. On S3, 16 or more files in one folder are checked by a listing. A file that
changes after the check and before the client reads it cannot be noticed.

Writing the restore test showed a sibling. Position delete files hold absolute paths, but were named only by file and count. A store
restored at another address would have reused them, and its deleted rows would have come back for Iceberg readers. Their names now
depend on the address.

## Settling past a lost file

Forgetting the keys that a lost file has not been checked against would keep the tail short, but an unmounted folder would then
cost the file for good. So the record-key index is asked first. If none of the round's keys hits the file, it is settled unread.
Otherwise it keeps its own settled instant and holds the tail, until it is back or given up. The price is a tail that grows meanwhile.
