# How puts are sent to S3

## Bulk puts sign a checksum, not the body

Over plain HTTP the SDK insists on signing the body: it copies it into chunks and hashes each with SHA-256, and the store
hashes it again. We know of no setting against that. `ChecksummedPayloadScheme` signs the headers alone, with a CRC32C of the
body among them. Conditional puts still take the SDK's way, so `StoreTimings` compares the two on 16 MiB objects
([hardware and command](../docs/stores.md#cost-of-a-call); the first of these three runs had the default heap):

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
