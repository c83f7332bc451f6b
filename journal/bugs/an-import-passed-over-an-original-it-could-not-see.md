# An import passed over an original that it could not see

An import is refused while a file that the table once took is missing, since a new name may hold the same rows. A tester found three ways round that check, each of which gave a row twice (J3).

| Shown by | How | Cause |
| --- | --- | --- |
| `suspects/02` | A partition was renamed after a compaction, and only the new folder was imported. | Only the originals of the named folder counted. |
| `suspects/01` | One bit of a list of released files had flipped. | A damaged list was read as an empty one. A list that was gone was not looked for at all. |
| `suspects/16` | Release 0.4.0 had forgotten the files, and the table was still at level 5. | The search for them runs only before level 6, and nothing waited for it. |

**Fix.** `MissingOriginals.all` is asked about the table and no longer about a folder. A damaged list, a witness with no list, or a gap in the lists' numbers stands for files that may be missing, and `--accept-missing` takes it as it does a file. A table that awaits the search takes no import.

I first meant to widen the folder to the one above its `name=value` levels. That passes the script, and misses `batch1/` renamed to `batch2/`. Dropping the folder also deleted the cache of each list's range of folders, and the special case of erased paths.

**Cost.** Importing one partition now looks for all of the table's originals that are not accepted as gone, as importing the whole folder always did. It lists their folders for that, 32,768 files at a time. Someone who deletes old originals needs `--accept-missing` once afterwards, also for an import from another folder.

**Tests.** `ImportedValuesTest.aCompactedFileThatIsMissing…` moves a file to a new partition, `MissingOriginalsTest.aLostList…` loses a list in three ways (mutation `lost-list-of-originals`), and `EarlierDataTest` has the tables that await the search. `MissingOriginalsTest` no longer says that only the asked folders count, which was the bug.
