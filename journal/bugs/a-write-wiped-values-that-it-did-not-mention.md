# A write wiped values that it did not mention

Outside tests of the manual's caveats and of users' files found eight ways in which a write to a keyed table made a stored value null with no error. Each has a short file that links here.

**Cause.** Each entrance judged its own input, before the commit, and by top-level columns that the table began with. Nothing saw a whole commit, or the commits since an upload.

**Fix.** A part's sidecar lists the fields that each row left out (`Omissions`). Earlier releases pass that section over. The sequencer adds the columns that a part's writer did not know, and those that a named file lacks.
`OpenFields` goes through the commit from its last row to its first, and `ReplacedValues` then searches the table, by the key's index or in the files that have values there. `WipeGuard` last checks the commits that were queued meanwhile, and queues its own once none is new.

| Option for the race | Why it lost or won |
| --- | --- |
| Commit only if no other came, and try again | A busy table always has another in flight. |
| Search under the lock | It holds every writer for a read. |
| Fill the old values in | Writers would read, and parts' entries would be wrong. |
| **Check the queued commits by their kept hashes** | Chosen. It holds nobody, and most rivals cost no request. |

**Cost.** Whole rows cost no request, except one more read of the footer for a part that 0.4.0 wrote. A sparse part costs two or three reads of its key column and a lookup of its keys, at the upload and again at the commit. None of it is timed.

**What is left.** An Iceberg client's filled nulls have the same bytes as nulls that were meant, so they are doubted only under the table's `refuse`. A sequencer of an earlier release has only its own guard.

**What went wrong first.** A second outside test and the fault tests found these in the first fix.

- A lost run or a hidden file made a commit `damaged`. Any fault of the search now gives `unavailable`, so a sparse commit waits for the repair.
- A limit of 10,000 files stopped the running writers of a large table, though no file had a value. The footers are now gone through once, and the result is cached.
- A footer counts an empty list as null, so `[]` was wiped. A list in which one element lacked a field could not be written twice.
- `RoaringBitmap.addOffset` wraps negative rows around, which ended the command on large JSON.
- The command had stopped asking an older server for its check.

**The judges had to change.** The writers of the history check and of the simulation lack added columns, and both held it for right that this wipes values. The first run after the fix had 101 refusals.
The workloads are as before. Both judges now take an acknowledged wipe for a violation, and accept a refusal only if a value had been sent for that key and column. That would let a needless refusal pass where the value has since gone, which only `WipedValuesTest` checks.
The new judge first blamed commits whose writer had uploaded again with its nulls spelt out.

**Tests.** `WipedValuesTest` sends one faulty row through each entrance, format and depth. See also `OvertakenSearchTest`, `OmissionsTest`, `JavaWriteTest` and the mutations `wipe-search` and `wipe-rivals`.
