# A second look at tests that were changed

A reviewer who wrote none of these changes asked of each whether the test itself was wrong, and whether the new one is as strict. All of them stand.

| Change | Was the test wrong? | Is it as strict? |
| --- | --- | --- |
| `ErasureTest` and `ServerTest` leave out `ages/` | Yes. A note is due after 4 s, and no state names it. | Yes. The search for erased values still reads the notes, and the simulation allows a table only one. |
| `ErrorsInTheBackgroundTest` waits without Awaitility | Yes. Awaitility could remove the handler under test. | Yes. Its assertions and its limit are the same. |
| `known-bugs/operator/48` took "cannot tell", and was deleted | Yes. It asked for a success that a server of 0.3.0 cannot confirm. | `FailoverTest` forbids both a false `exists` and a guessed success, though only on a mock. The old script, run again on a real 0.3.0, gets "Cannot tell" and status 6. |
| `RottenImportTest` waits 2 minutes, not 40 s | Yes. Nothing promises 40 s, and the bug was that sums never came. | Yes. With the fix taken out it still fails. |
| The simulation's repairer accepts a refusal once its table is dropped | Yes. Replayed on that commit, seed 649 gets "Pin 8 has ended", which a drop causes. | For a live table, yes. For a dropped one any refusal passes, but no other error. Seed 649 no longer takes that path. |
| The failover check touches its benchmark's heap | Yes. The benchmark could not make the load, which counted against the cluster. | Yes. Limits, rate and the servers' options are the same. This was judged from the code, with no new run. |

`LocalClusterTest.theClustersOwnFolderIsRefusedAsItsStore` had not been seen to fail. It does with its fix taken out.

**The search for flaky tests** found none in `client`, `timeline`, `engine`, `iceberg`, `node` and `cli`. They ran on four cores in three JVMs, in eight, and in six with the first note of ages due after 0.2 s.

## Later changes

Another reviewer, who wrote none of these, asked the same questions. One change was undone.

| Change | Was the test wrong? | Is it as strict? |
| --- | --- | --- |
| `ClosingTest` has growing commits in place of three files a commit | Yes. It needed the debt to stay under the bound by luck. | Yes. If `FinalCheck` takes a cut only when the debt has shrunk, five of its six seeds fail. |
| `DamageTest` harmed only the newest ten witnesses | No. It passes with all of them, in 84 s on four busy cores. | No, so it harms them all again. |
| `ErasureAfterABuildTest` waits half a period | It was only looser. | It is stricter: the same assertions after 600 s, not 1,100 s. |
| `LostObjectsTest` expects one witness of a resting table, not after each trim | Yes. A trim that deletes witnesses can hide a lost boundary. | Yes. The assertions are the same, and a new case covers the trim. |
| `FailoverTest` checks the fourth request, not the last | It relied on the resumed read being the last request. | Yes. It asks for the same body. |
| `UnreadableObjectTest` adds reads that get no reply | No. | Yes. The old fault and assertions stay, beside a second case. |
| `known-bugs/operator/63` uses a separate log store | No. The bug is fixed for the main store. | Yes. The old case is now its control. |

The last four were judged from the code. The three deleted scripts of `known-bugs` went with fixes of their bugs, and were not run again.

Seed 9 catches the mutation `own-receipts`, with wrong rows. The rules for late copies of commits and for settings that were put back have no mutation, and `docs/simulation.md` says why.

## Changes that came with several stores and resting tables

A third reviewer wrote none of these. Three allowances were wider than their reasons, and were narrowed.

| Change | Was the test wrong? | Is it as strict? |
| --- | --- | --- |
| `Auditor` audits the horizon in place of a followed snapshot's instant below it | Only for a record with no step, whose snapshot cleanup may have passed. | No: a record that expired its own snapshots would have passed. Those with steps are audited at their own instants again. |
| `UpkeepTest` does not count a commit's reads | Yes. The second copy of a doubled read can come at any later time. | No: it also hid reads of `.part` objects, which one test forbids. It now leaves out only reads of Parquet files. |
| The simulation's repairer accepts a refusal that names `retire-store` | Yes. A repair is now refused while a store is away. | It now does so only in runs with several stores. There it does not check that one was away. |
| `ClusterStoreTest` lets a node start with an emptied upload store | The rule changed on purpose. | Yes. It now also checks that the store takes no write after that start. |
| `Ending` loses a store in place of one object | No. | Yes for nine seeds in ten. The tenth has several stores, and makes only the new check. |
| The history check passes over a read that names a missing run | It had no lost stores before. | Yes without `--lose-store`. With it, any run is excused from the loss on, but the last lookups and verifications of own tables are repeated until they succeed. |
| `UnreadableObjectTest`, `S3BadRepliesTest` and others use `StoreFault` | No. | Yes. The faults and assertions are the same. |
| Six mutations were fitted to moved code | No. | Yes. Each removes the same rule. This was judged from the code. |
| `StoreProbeTest`, `FileSetTest`, `ArchitectureTest` | No. | They only gained cases, or lost an exception. |
