# Checkpoints and listings that grow with the table

The figures are for a made-up state of 850,000 files and 4.25 million receipts, in one process on a busy machine, with a store in memory.

## A checkpoint in parts

Slices were joined into one array, and all else, such as the receipts of registered files, was one value besides.

| Option | Outcome |
| --- | --- |
| Slice more lists | Each new field of the state would need the same care. |
| One object, uploaded as a stream | An upload cannot be conditional, and two sequencers may write one slot's checkpoint. |
| **Cut the encoded stream into objects** | Chosen. It bounds any field. A part is named by its checksum, and the object that lists the parts comes last. |
| Reuse the unchanged parts of the last checkpoint | Would cost only what changed, but trimming then needs references. Not built. |

That state gave 122 MB in 51 objects, the largest of 15 MB. Writing took 1.8 core-seconds and loading 1.9 s. The writer holds one part, and a reader nine.
Bytes are cut before they are compressed, because zstd's streams hold a monitor, under which nothing may call the store.

## Listing on a worker

The sequencer listed every object in each round: 850 requests and their XML for that state. Names begin with a hash, so no prefix picks out the new ones, and
[a queue of dead objects](cleanup-by-mark-and-sweep.md) would still need listings. So a worker lists any folder of over 4,096 objects. It gets the hashes of
the names in use, 7 MB, and returns the others. The sequencer still judges each of those against the state, so no worker can cause a wrong deletion.

It now spends 0.15 core-seconds on the hashes and 0.4 on judging, which still grow with the files. The cost of parsing the listing there was not measured.
