# The tail

Writers upsert blind, so until settling has run, only the commits' own keys can say that a row is dead. That is 18 million
keys at the normal rate and ten times that at peak. Every candidate of a lookup asks the tail once, and so does every row
of a scan or of a settling round.

## Three ways to hold it

`bin/tidemark bench tail --alternatives` builds all three: 2,000 commits of 9,000 UUID keys, one run on a quiet 32-vCPU EPYC.

| | Bytes a key | Build, a key | Miss | Hit |
| --- | ---: | ---: | ---: | ---: |
| One sorted array of hashes for each commit | 8.5 | 52 ns | 451 µs | 252 µs |
| A hash map of the real keys, latest write only | 184 | 884 ns | 0.48 µs | 0.73 µs |
| **Merged arrays of hashes** | 8.5 | 98 ns | 1.8 µs | 22 µs |
| The same with one Bloom filter | 10.5 | 103 ns | 0.18 µs | 22 µs |

One array a commit needs no merging, but 10,000 candidates would take 4.5 s. The map is the fastest at hits and would need
33 GB at peak; it also keeps too little, because older instants and vectors need the *first* write after a given place.

So an entry is one long: 41 bits of hash, then the write's ordinal in its segment. A key's writes lie together in write
order, and the first after any place is one binary search, however hot the key. The price is the hit: its real key must be
confirmed, which decompresses a block of 256 keys. Hits are confirmed in bulk, sorted by commit, so that cost is shared.
A 128-bit hash with no confirmation would be simpler, but it doubles the memory and leaves deletion to chance.

The filter is built only for scans and settling. A server's tail changes with every commit, and a lookup saves under 2 µs.

## What went wrong

- **Merging the latest pair first** is quadratic in a backlog: each commit is merged into one growing segment. The benchmark
  showed 29 segments where there should have been 10. Now the smallest pair goes first.
- **Confirming for every 512,000 rows** made a settling round read from nearly every commit each time: over 500,000 requests
  on 200 million rows. It now waits for 512,000 *hits*, and small key sets stay cached.
- **Caching single blocks of keys** cost two requests for a cold hit, the directory and the block. A commit's key set is about
  200 KB, so it is read whole.

## Sifting

In a worker's profile, three fifths of settling was the search of the tail, not the reading of keys. A throw-away loop over 30 million keys, on
4 shared cores, showed two causes.

| A row of | One at a time | Now | Why |
| --- | ---: | ---: | --- |
| An old file | 105 ns | 48 ns | Each probe of the filter waited for memory. A batch's hashes are now probed in one short loop, so the waits overlap. |
| A fresh file, whose key is not written again | 1,030 ns | 45 ns | Its own write passes the filter, so every later segment was searched. A second filter holds only hashes with several writes. |

The second filter costs a byte a key, and 0.13 s to make. Larger segments would also have shortened the search, but an entry has only 22 bits
for its ordinal.

## Spilling

Settling starts at 20 million keys, so the tail is long only when workers are away or behind. But then it grew until the server
died. Beyond `tail_heap_keys` the largest segments now go to files, in pages of 1 KiB whose first entries and checksums stay in
the heap. A probe reads one page of each such segment. With 72 million keys a miss takes [36 µs](../runs/lookups-0.1.md#the-tail).

Only this was built. Mapping the files would be faster, but a changed byte would then bring a dead row back, and a disk error would
crash the JVM. A filter in the heap for each segment would spare most reads, but at 2 bytes a key it only puts the same end off fourfold.

## Readers that settling has overtaken

A server lets go of settled commits after 2 s. A reader with an older state used to load a tail of its own, which we took to be rare
and cheap. Under failovers at tenfold ingest it was neither. A restarted server's first load took 50 s, a round of settling ended
meanwhile, and every lookup that had waited then loaded 40 million keys for itself. Servers had over 20,000 threads and never recovered.

| Option | Verdict |
| --- | --- |
| Cap the threads | Hides it: the loads would queue, and still be made |
| Share one older tail among such readers | They differ in their last commit, and a second tail doubles the memory |
| Take a newer state, which describes the same instant | Taken. It also removed the second way to load. |

## Hot keys

We expected the tail to be enough: if it has a key's last write, that is the only candidate. But after each round of
settling, lookups at older instants fall back to the index, where a hot key has all its versions. With 100,000 of them a
lookup took 23 ms (p50, on a busy machine), spent on sorting addresses and reading 1,000 vectors.

An upsert supersedes every row of its key at a lower address. So the highest candidate from an upserting commit displaces the
rest, and only its key is confirmed; if that fails, the lookup is done again the long way. That gave 3.0 ms on the same
machine. Stopping at the first live row would have been wrong, because a first import may hold duplicates.

The first version took the shortcut whenever one key was *left* after the tail had answered the others. The simulation
(seed 685) found two keys of one `in` with the same hash, where a row of one displaced the other. It now needs the whole
lookup to be for one key.
