# Other S3 stores refused our requests

**Found by** running Ceph 16, and by reading what users of the AWS SDK report (`clouds/05`, `clouds/06`).

- No node started on Ceph. The SDK sent each conditional put in chunks, with its checksum in a trailer. Moving only that checksum into a header was not enough, since other bodies still went in chunks. Chunks are now off. A conditional put has a CRC32 in a header and a signed SHA-256, and a bulk put keeps its CRC32C.
- Nothing was ever deleted on MinIO from before January 2025, which demands a `Content-MD5` that the SDK no longer sends. Its `LegacyMd5Plugin` adds one to the requests that need a checksum, so bulk puts pay nothing.

We had tested on the very release of MinIO that dropped the demand.

**Tests.** `S3BadRepliesTest.everyWriteHasItsChecksumInAHeaderAndNoTrailer` and `aDeletionHasAContentMd5`.
