# Bounding memory by what is decoded

## The problem

A server admitted an upload by the size of its body, at eight bytes of heap for each. Compression, dictionaries and indexes make
that ratio anything at all. Eight parts of 8 million rows killed a server of 2 GiB, and a file of 30 KB held a page of 500 MB.
Four clients that stopped reading held the whole pool for large answers until their connections timed out.

## Uploads

| Option | Result |
| --- | --- |
| A larger multiplier | No multiplier covers a ratio of 16,000. |
| Charge for what is decoded, and refuse the rest | Safe, but an ordinary bulk load would get 413. By the writer's own estimate, 8 million rows with two indexes take 2.4 GB. |
| Charge for what is decoded, and store a large upload as several parts under one token | Chosen. Memory no longer depends on the upload's length. Only a single page or row can be too large. |

At 2 GiB one such upload became 24 parts. Of eight at once, four were taken and four got 503, all within 8.1 s. With 50 indexes it
passed the limit of 256 parts, and got 413 after 11 s.

The first version refused all eight. They grew together, so they reached the pool's end together, and all their half seconds
ran out before any had given its memory back. A test that allowed any mix of 200 and 503 passed. Now holders are refused one
at a time, and the test demands a success.

## Pages outside uploads

An imported file can inflate too, in a scan, a build or a compaction. Those readers have no end at which to return a claim: an
abandoned iterator is simply collected. A budget carried by the request's threads would have let one request's refusal fail a
cached load that others share. So `HeapRoom` asks the JVM. A reader that has passed 48 MiB must find room in the heap, after a
collection if need be. Usual files never get that far. It is a weaker promise than a budget: many readers that each stay under
48 MiB are not counted. Scans and lookups have since got a [budget](../bugs/one-lookup-killed-every-server.md) as well.

## Long keys

A block's floor is the shortest prefix that parts it from the block before. Keys of 1 MiB that differ only at their ends therefore
have floors of 1 MiB, and a shard each, and a merge opens all its shards at once. Keys that differ at their starts were never the
trouble: 600 of those are indexed in 2.4 s. A limit on keys alone would fail the build of a huge table for one odd value, so a
build fails only if a merge does not fit. New writes have a limit of 64 KiB, because a block of record keys is decoded whole.

## Plans

Each task of a plan repeats the filter, since Java clients apply only what they are sent back. With a filter of 2.3 MiB, a page of
256 tasks was 590 MB. Smaller pages alone move the copies into the tokens. So a token now leads to further tokens, and each reply has
about 2 MiB of copies in its tasks and as much in its tokens.

## Stalled clients

| Option | Against it |
| --- | --- |
| Release a stalled request's claim | The memory is still held. |
| Cut off whoever is stalled when memory is wanted | A reader at 1 MB/s blocks for over a second at a time, so any second scan would end the first. |
| Drop the answer, and resume it from its page token | A scan decodes its file again from the start, and a row group of Parquet output cannot be dropped. |
| Move the claim to a pool of its own, and cut off the slowest only when that is full | Chosen. It costs an eighth of the heap. |

## The shares

These have since become [one tree of accounts](one-tree-of-accounts-for-the-heap.md).

Work draws on shares of the heap. A request whose need does not fit within half a second gets 503, and an answer that has
already begun waits its turn. Small parts, small commits and point lookups draw on none.

| Share | For |
| --- | --- |
| A quarter | What uploads decode to: pages, rows, keys and index entries. A large upload is stored as up to 256 files, each written in a twentieth of the heap or 256 MiB. One whose pages or rows alone need more than the share gets 413. |
| An eighth | Counts, and lookups of more than 16 values or of a range |
| An eighth | Scans and large answers |
| A sixteenth | The bodies of lookups and plans |
| A sixteenth | Other large bodies, such as those of commits |
| A quarter | What a parsed body takes beyond the whole of its sixteenth |
| An eighth | Requests that wait for their clients, and whose memory others want |

If that last share is full, or a kind of request has no place left, the server cuts off the client that has stalled longest.
It must have moved less than 256 KiB in a second. A read also ends when its client closes the connection.

Calls between nodes have limits of their own: 512 MiB each, and 2,048 at once.
