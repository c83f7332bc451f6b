# A node of another store, or of a copy, took live work

**Found by** outside tests of backups and of reused addresses.

**How it showed.** A backup that still listed the live server was started beside it. Its worker compacted live tables into the copy, the live cluster recorded that, and cleanup deleted the only real files. A worker of an
unrelated cluster did the same once an address was reused. A copy's server also believed the live sequencer's instants, and could forward commands to it.

**Cause.** Nodes believed an address. No call said which store its sender used.

**Fix.** Before the first message, each end finds an object that the other wrote in the last two seconds (`engine.cluster.identity`). The caller gets a pass for the life of the called process. `PeerGate` asks for it on every
internal route, before the roster hears the caller. The pass is a query parameter because 0.3.0 refuses an unknown one before it acts, should it take over the address.

| Peer of 0.2.0 or 0.3.0 | Its proof |
| --- | --- |
| A worker that polls | Its first task lists a folder with a new object. It gets one try in its life. |
| A server, in either direction | `/v1/nodes` must show an entry that was just put into `nodes/`. Its replies name no life, so this is repeated after any failed call or 3 s with no reply. |
| A worker that keeps or wants pieces | None. Pieces then go through the store. |

**What would not have worked.** A cluster id is shared by a copy. An object for each life is too, if the copy is synced while the nodes run. Checking both ways leaves the case where the copy is synced back, and a check in the
reply comes after a forwarded drop has run. Comparing addresses refuses other names of one store, and passes a copy at the same path on another machine.

**Cost.** Each ordered pair of processes makes two more calls and two HEADs, once. A node writes at most about one small object every 2 s while it meets others, and deletes it after 15 s. A node that is killed meanwhile leaves
it in `probe/peers/`. A node that cannot write to the log's store meets nobody new. Steady calls cost nothing more.

**Limits.** Two nodes that are both of 0.3.0 check nothing. Two stores that replicate to each other, both ways and within milliseconds, would pass as one.

**Tests.** `CopiedStoreTest`, `OlderPeersTest`, `BackupTest.aTrialLeavesTheLiveClusterAlone`, and in the simulation `Oddity.COPIED_STORE` with the mutation `foreign-worker`. The real 0.3.0 was also run as the live cluster, as the
copy, and as half of the live cluster, with no table lost.

**The forwarded drop** was a lead that an earlier try had not shown. It is real: with the guard taken out, `CopiedStoreTest` drops a table through the copy's server, and the live table is gone.
