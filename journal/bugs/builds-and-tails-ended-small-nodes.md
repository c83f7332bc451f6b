# Builds and tails ended small nodes

**Found by** testers, with `limits/04`, `limits/05` and `guards/04`.

## Four builds beside ingest ended a node of 512 MiB

**Cause.** The tester's reading blamed reading ahead and settling. A dump showed only 334 MiB alive: a sorter's 134, kept pieces' 64, shared reads' 24, and about 110 in no account, of which reading ahead had 20 and an encoder 19.
Sorts and pieces took whatever the accounts had free, so they left nothing for what every process holds. We take the failed allocation to be a sorter's next array, for which the collector had no unbroken room. The dump does not show that.

**Fix.** Work that can do with less leaves a margin of 320 MiB, or five eighths of a smaller heap. Requests and turns may still use it. No other size was tried.

**Cost.** Sorts, merges and kept pieces share at most 192 MiB of 512, 448 of 768 and 704 of 1,024, where they had seven eighths. So they spill sooner there, which has not been timed. Nothing changes from 2.5 GiB on.

**Test.** `HeapTest` has the sizes. The script's load ran the node out of memory in both runs before this change, and in neither of two after it.

## A tail that fits ended the server that loaded it

**Cause.** Four segments were sorted at once, at 24 bytes a key, where 9 were claimed.

**Fix.** A segment of over 524,288 keys takes a turn in `TAIL_LOADS` for the other 16.

**Cost.** A server of under 2 GiB sorts one full segment at a time, and one of 4 GiB all four. Only the script tests it.

## An index on 20,000 keys of a map ended every worker

**Cause.** Nothing limited an index's terms, and a build has a reader for each.

**Fix.** An index or an estimate with over 256 terms gets 413. Indexes that exist keep theirs. `GrowingWorkTest` builds one of 256 on a worker of 400 MiB.

**Left.** `builds/02` now passes only because its index is refused. Its cause stands: a task keeps its riders for every later try, so one that ends workers takes a sound index with it. Such a task also still fails no index.
