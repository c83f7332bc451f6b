# Breaking listings, limited tokens and imports

A tester tried the fixes 986e2f87a, dfb2f5b5f, 0b941bc51 and 8ad6fc5be on real nodes. The machine was busy, so no time was judged.

## Found

| What | State |
| --- | --- |
| [`--accept-missing` reaches every folder](../bugs/accepting-missing-files-reaches-every-folder.md), which can double rows | Open |
| [A dropped Hadoop source stopped limited tokens](../bugs/a-dropped-source-stopped-limited-tokens.md) | Fixed |
| [A replacement character stopped a listing on SeaweedFS](../bugs/a-replacement-character-stopped-a-listing.md) | Fixed |
| [An import believed an export's old key](../bugs/an-import-believed-an-exports-old-key.md) | Fixed |

SeaweedFS also hides a folder whose name ends in `.versions`, and stores a backslash as a slash. A stock client sees the same, and an import leaves the former out with no error.
A limited token can name no file while a hidden table follows a catalog that the node no longer has. The manual says so of a catalog that is away.

## Held

- Three layouts ran one script: versioned SeaweedFS as one store, plain SeaweedFS as five, and a versioned MinIO of four drives as five. It listed 24 awkward folders, 1,098 deleted files before live ones, and 3,705 files beside emptied folders. It then ran 111 commits, a build, an import, a purge, a kill, a drop and two backups. No backup was restored, and the purge's all-clear was not checked against the store.
- A limited token got 403 for 16 places in or above a hidden source or a backup, whether or not they exist, and could name its own files beside them. A healthy node's `/health` answered with no token, a wrong one and a limited one.
- One `--accept-missing` let imports go on after a staging folder had become a file, and after a folder was deleted and no longer allowed.
- `specs/01`, `specs/03` and `operator/98` pass, also with `--control`. So do `outside/02`, `services/07`, `desk/02`, `journey/08`, `guesses/02`, `caveats/30` and `operator/04`, which ran with no control. `caveats/97` still shows, as expected.

Not tried: 0.6.0 beside the new code, `/health` during an outage, and cleanup of folders that take several pages.

## As second reader

| What | Verdict |
| --- | --- |
| `operator/98`, from `suspects/16` | As strict. Only the wait for the level changed, from `==` to `>=`. The node of the main case is held at 5, and its refusal was that of a table which awaits the search. |
| `caveats/97` | As strict. Only the control's wait changed in that way. |
| `ParallelListingTest` | Stricter. Its limits on turns and requests are the same, and the store that ignores a start is now one of five, with ten times the files. |
| `MissingOriginalsTest` | As strict for safety, with three cases of a lost list more. Its budget of two requests now holds only once every list is explained, so nothing bounds the requests for originals that are still there. |
| `veiled-original` | As strict. It still passes over veiled files. |

`bin/simulate mutations` catches `short-page`, `guess-closes-gap`, `veiled-original` and `lost-list-of-originals`.
