# How puts are sent to S3

## Bulk puts sign a checksum, not the body

Over plain HTTP the SDK insists on signing the body: it copies it into chunks and hashes each with SHA-256, and the store
hashes it again. We know of no setting against that. `ChecksummedPayloadScheme` signs the headers alone, with a CRC32C of the
body among them. Conditional puts still take the SDK's way, so `StoreTimings` compares the two on 16 MiB objects
([hardware and command](../runs/components-0.1.md#cost-of-a-call); the first of these three runs had the default heap):

| CPU per put, ms | Caller | MinIO |
| --- | --- | --- |
| Signed chunks with a CRC32 trailer | 60, 57, 60 | 151, 167, 172 |
| Signed CRC32C header | 25, 26, 30 | 67, 154, 76 |

The caller's cost halves. MinIO's halved in two runs of three. The price is that someone on an unencrypted path could
swap a body for one with the same CRC.

## A lost conditional put gives up its connection

Earlier measurements showed MinIO dropping the connection after a 412, but not with the SDK's default checksums and
`Expect: 100-continue`. We kept a checksum on conditional puts and expected retries to cover the rest. That was wrong. In
the contract test seven of eight racers lose, and the read after the first race failed all six attempts, each with no
response on a pooled connection.

| Option | Why not, or why |
| --- | --- |
| More attempts | There can be as many dead connections as lost races. |
| `Expect: 100-continue` on every conditional put | A second round trip in every commit. |
| `Connection: close` on every conditional put | A TCP and TLS handshake in every commit. |
| **Abort the connection on a 412** | Only the loser pays, and a sequencer rarely loses. |

Only the last was built, as `DropRefusedConnection`, and the same test passes with it.

## What holds a build back on S3

A build on MinIO ran at half the folder store's rate, and I guessed that its slots were waiting: for a merge's first reads, and for an upload's last part.
More slots than cores, or smaller parts, would then have helped. These are later builds of 300 million rows on 8 cores, one run each, with MinIO on 8 others and
a second such pair beside them:

| Seconds: `shipment_id`, postcodes | 8 slots | 12 slots | 16 slots |
| --- | --- | --- | --- |
| MinIO, parts of 16 MiB | 8.1, 6.8 | 8.4, 6.7 | 7.6, 6.4 |
| MinIO, parts of 8 MiB | 7.6, 6.4 | 8.1, 6.9 | 8.3, 7.1 |
| Folder store | 5.8, 5.3 | 5.6, 5.2 | |
| Folder store with 30 ms (p99 150 ms) added | 8.6, 8.9 | 6.8, 6.8 | 7.2, 7.1 |
| The worker's memory on MinIO, GiB | 4.6 | 6.6 | 7.9 |

On MinIO the guess was wrong: with 8 slots the cores are already 90% busy. The S3 client took 17% of the worker's samples. Nearly half of that was the fixed cost of read
requests, over a third was sending, and only an eighth was receiving bodies. Each file takes two requests, for its footer and its column, so there are few to save.

With a real store's delay the guess holds, and half as many slots again save a fifth of the time. They also take 40% more memory and put more requests in flight beside the
writers', so the default stays at one slot a core, and `--slots` is there for those who want it.
