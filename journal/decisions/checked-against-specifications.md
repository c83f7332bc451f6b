# Assumptions checked against specifications

The tests run on MinIO, parquet-java and the latest Iceberg, and can only show that we agree with those. So we read the code
beside the documents named here. Nothing has run on AWS.

## S3

From AWS's pages on conditional writes and on `HeadObject`, `ListObjectsV2`, `CompleteMultipartUpload`, `CompletedPart` and
`InvalidObjectState`.

| We assume | The documents say | Result |
| --- | --- | --- |
| `If-None-Match: *` gives 412 if the key exists, and 409 is to be repeated | So it is. It needs TLS or signature version 4. | Holds |
| A 404 means that an object is absent | Only with `s3:ListBucket`; without it the reply is 403. HEAD's errors have no code. | Holds: a 403 is never taken for the log's end |
| Any other failure may pass | An archived object fails until it is restored, and so does a read without permission. | **Wrong.** A build or import retried with no end. Both are errors now. |
| A completed upload answers 200 | A 200 can hold an error. | The SDK handles it, and a test now says so |
| Parts carry CRC32C | An upload that was created with it lists it for each part. | Holds |
| Listings are in name order | Directory buckets differ. | Tested when a node starts |
| A listing is well-formed | A key with a control character can break its XML. | Our own keys have none. Importing such a folder fails. |
| An ETag is only compared, never read as MD5 | It reflects the content. | Holds |

## Parquet

From `LogicalTypes.md` and `BinaryProtocolExtensions.md` of parquet-format.

| We assume | The documents say | Result |
| --- | --- | --- |
| Older lists and maps are told apart by five rules, and a map's last duplicate wins | So it is. | Holds |
| Local timestamps get the older annotation too | Writers must do so. | Holds |
| Readers skip field 32767 of a page header, written `08 FE FF 03` | So it is. But an extension must identify itself, as by a UUID. | We depart: a key in the chunk's metadata does that, and saves 16 bytes a page |
| Other annotations can be read as their physical type | Variants are groups of binary, and intervals and geometries are binary. | Values are kept, and compaction drops the annotation |
| Nanoseconds must be whole microseconds | They need not be. | Such a file could not be imported at all. It now fits a `long` column. |

## Iceberg

From the table specification's rules for scan planning and column projection, and the Java client's error handlers.

| We assume | The documents say | Result |
| --- | --- | --- |
| A position delete applies at its data file's own sequence number, in the same partition | So it is. | Holds |
| A field that a file lacks comes from its identity partition, then the name mapping, then a default, then null | So it is. | Holds; defaults are refused |
| A client keeps its files after any 5xx on a commit | Older Java clients take only 500, 502 and 504 as unknown. To them a 503 is a failure to clean up after. | **Wrong, and it could lose data:** the commit could still land after its files were deleted. It is 500 now. |

A server that is overloaded, starting or stopping still answers 503, before it has read the request.
