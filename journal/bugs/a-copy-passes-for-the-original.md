# A copy passes for the original

[An earlier fix](a-copy-takes-the-stores-of-a-silent-original.md) let a main store keep its further stores if it seemed to be the owner. Three kinds of copy seemed so, and their cleanup could delete the files of a stopped original.

- By reading: a snapshot of a folder's disk at the same path on another machine, and a copy at the same path in another container.
- An outside test of operators' steps (`t-ops/02`): a bucket of the same name at another endpoint, from an older backup or a copy of MinIO's disk. Half of the live tables were `damaged`.

The same test failed over to such a bucket, and it used instants again (`t-ops/01`).

**Cause.** All that we compared is copied along: names, inodes and times.

**Fix.** Each node notes in the further stores where it uses the main one (`OwnerLocations`). For a folder that is its machine and its place on its disk, and for a bucket its address. A newcomer bids only from a noted place, or if a noted address shows a mark that it has just written. The notes could not go into the owner's record, which earlier releases must read, nor into the main store, whose older backups would lack them. A further store that is reached by another endpoint no longer counts as a copy that came along, unless it shares that endpoint with the main store.

The main bucket has the same list of addresses for each era. A server at a new one begins an era, unless one of them leads to this very bucket or a running server proves to use it.

**What cannot be fixed.** A clone of a machine that keeps its name and ids is a reboot in every respect. A copy of a bucket behind the very same address is a restore in its place, or another node's proxy. Those must keep their stores. A folder whose owner has not yet run this release has no notes, and is judged as before.

**Cost.** A main folder that moves to another machine now takes `tidemark restored --take-stores` for its stores on S3. So does a container that gets a new host name across a reboot, unless it has a `TIDEMARK_MACHINE`. So does a main bucket whose endpoint changes, and such a change while all servers are stopped counts as a restore. A start makes about six more requests for each further store.

**Tests.** `TenancyTest.norAsASnapshotOfItsDiskThoughARebootKeepsThem` and the three after it.
