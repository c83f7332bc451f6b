# Stores that are away or lost

## The problem

With one of three data stores away, all 498 lookups failed, even of intact imported files, and no node started. With it lost, `/health` said `ready`. There were four causes.
Every read needs every key set of the tail. A lookup needs most runs. A twin's name was hashed by itself, so one in three shared its object's store. And a start waited for every data store's claim.

## Keeping what says which rows are live in two stores

| Option | Verdict |
| --- | --- |
| Put a twin in the next store of the layout | It changes where names lead, so an older sequencer would delete in the wrong store. With two stores and one away, nothing could be written. |
| Draw names until the two hash apart | Taken. Names were drawn already, to avoid slow stores. While only one store of a kind is well, both copies go there and stay there. |

The keys of rows had no twin, since their file has them too. Putting the two apart would have cost no request, but each reader would then need the Parquet file, which the tail's reader knows nothing of.
So they get a twin where their store is one of several and not the main one. With a single upload store both a file and its keys are in it, and that store is vital as before.

## Receipts

Listing where the twins lay on real folders showed that 12 of 26 runs of request ids shared a store with their twin. `Output` drew names apart for a list of extensions, and theirs was added to the product later.
With that store away, a cold server answered every commit with 503. With it lost, the ids had to be given up, and one of them could then commit twice.

The runs of files' receipts had the same fault with no twin at all. A large import writes one, and each later commit of files asks it, so one absent data store stopped them all.
Twins would have needed a second path in the reader and the merge. These runs are small and seldom written, so they now go to the main store, without which nothing commits anyway.
A run that is already in a data store stayed there until it was merged, and is now moved by [the migration](migrating-at-open.md). The remaining copy of a run of request ids gets no new twin after a retirement, and expires within the period of requests.

## Runs

A lookup that fails on a run takes its files for debt in a private copy of the index, and goes on (`RunFallback`). After 10 s the sequencer records the same for everyone (`AbsentStores`).
Twins of runs would double the writes of builds and merges, so I did not build them. The price: if a run and one of its files are both away, nobody can say what that file holds.
A lookup by a secondary index must then fail, and so must one of an absent key. A single record key is still answered, since an upserted row is live only while no other is.
My first version missed that the first search may find only an old version of the key, in a file that is away.

## Away is never lost

I first meant to let upkeep call such an object damaged after 10 s, as it does a bad sector, because all the handling of damage would then apply. But repair would have advised giving the file up.
So `away` is a kind of fault that never becomes damage, and jobs ask for a store's standing. An object is missing from a data store only if that still has its claim, and a second read agrees. A MinIO that came up with a blank disk would else have "lost" everything.

Writes were not doubted. When an address was switched to a second MinIO with an empty bucket, commits went there until the next ping, and were missing once the first was back.
The lease did not stop them: finding no owner's record, it wrote a new one. It now asks for the claim first, so no node writes there for more than the lease's 4 s, also a worker that sends no pings.
A store that changed disks with less of a pause still took commits. Asking for the claim after each put would cost each upload a round trip. But a commit reads its parts after they were put, so it now asks for the claim beside those reads.
That raises the budget by one `stat` for each data or upload store that holds its parts, and adds no round trip. A cluster with one store pays nothing. `SeveralStoresTest.aPartInABlankStoreCommitsOnlyOnceTheClaimIsBack` replaces the script `stores/03`.
Random runs have no blank store that takes writes, so the rule has no mutation. What a worker or the sequencer writes there within the lease is still lost like any damaged object.

A refused connection takes 0.4 s of retries and a frozen store two minutes. `Presence` asks for the claim while requests wait, and then fails them at once. It counts ticks and not time, so a paused process blames no store.
Only a server's small reads are abandoned when they hang, since they have buffers of their own. A larger read, or a worker's, that was already under way waits out its retries.

## Retiring

| Option | Verdict |
| --- | --- |
| Take the store out of the layout | Every name would hash anew. |
| Replace it with an empty store | It needs a spare machine on the worst day, and every process must learn a new address. |
| Still read from it if it comes back | Nothing could be erased there, and a verdict of "missing" would flip. |
| Its names pass to the first store that is left of its kind | Taken. Mended twins and restored files need no new names. |

The operator may be the only one who cannot reach the store. So a retirement is proposed, and for 8 s any node that reaches the store can take the next record. A node that has not heard of a retirement could commit a part in the store once it is back.
So it uses such stores only under a lease of 6 s, and the command waits that out. A node whose clocks both stood still can miss it for 2 s, and a commit that had read its part before can still land. Either gives one more lost file, by name.
The lease has a price: while the log's store is away, reads that miss the caches fail even if their own store is well.

A followed table that has lost both copies of a vector takes those files in afresh, and its earlier snapshots expire.

## Handing over

The old rule waited 2.5 s, compared twice, resigned, and left the others to notice 1.25 s of silence. A store that answers nothing for a second, while it answers another server twice, is better evidence than slowness. The log is within reach then, so the server also writes the hand-over.
With two MinIOs and the sequencer's link to the upload store cut, a commit took 1.7, 2.1, 2.0 and 2.1 s, where it had taken 5.1.

After an outage of the main store one server stayed at 503 for ten seconds: nobody could be asked meanwhile, so the other vouched for itself at once. A server that has met the failure itself now does not.

## A backlog after all nodes were killed

A read over the tail's limit was refused at once if the workers had not yet found the server, and after 10 s even if rounds were getting on. It now waits while they do, for up to a minute. That removes the errors and not the wait, and still only 32 reads of a table wait at a time.
I showed this in the simulation, and did not repeat the run on 8 cores.

## What a commit pays

| Guard | With one store | With several |
| --- | --- | --- |
| The twin of a keyed part's keys | Nothing | One more put of the sidecar, beside the other two. It waits for the slower of two upload stores. |
| The lease | Nothing | No request. Each node lists one folder every 2 s. |
| Presence | Nothing | No request. Each node asks each store for its claim every 2 s. |
| Doubting an absence | Nothing | Two more requests if the part is missing |

## On real processes

Two servers and a worker ran on three MinIOs, and on three folders, with every answer checked. With one MinIO killed or blank, on cold nodes, 266 of 305 key lookups were right and 39 failed with a data file's name. No imported row failed, and all 100 lookups of a followed table were right.
The slowest took 0.7 s, or 3.2 s with a frozen MinIO. Retiring took 16 s, and the store was not written to after it came back. With the main MinIO away, all 259 warm lookups of a known instant were right.
On folders they failed: there is no panel and no disk cache there.

The simulation found that a store which went blank between two steps of a start ended that start. `ClusterStoreTest` expected an emptied upload store to stop a start, and now expects that only of another cluster's store.

## A compaction was refused for good

The history check (seed 830994) got 409 `refused` from `compact` while a store was away, with a message that said to repeat it. That code tells clients never to do so, and the same request got `unavailable` if it met the outage by itself.
It is now `unavailable` both ways. Only `repair` is still refused, as the manual says. The price is that the command tries for its whole patience before it shows the message.
Changing the code alone made it hang, since a server repeats an unavailable command for its whole time-out of 12 hours. A compaction now gives up after 10 s if any store is away, as other commands do without the main one.
