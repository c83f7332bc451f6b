# What we assume of S3, Glue, Iceberg and Delta

Nothing has run on AWS, and a stand-in only does what its author expected. So we read the code's assumptions against each system's own documents or source.
"Fixed" means that a test against a local stand-in failed before the change. "Holds" rests on reading, unless a test is named.

| Short name | What was read |
| --- | --- |
| API | S3's API reference, as the service model of botocore 1.43.75 has it |
| Guide | `awsdocs/amazon-s3-userguide`, whose last text is of June 2023 |
| SDK | `aws/aws-sdk-java-v2`, and the jars of 2.59.7 |
| Spec, REST | `format/spec.md` and `open-api/rest-catalog-open-api.yaml` of `apache/iceberg` at f7ea01160a |
| Java | The source jars of iceberg-core and iceberg-aws 1.12.0 |
| Protocol, Spark | `PROTOCOL.md`, its RFCs and the Spark connector of `delta-io/delta` at 4546d99a54 |
| Kernel | The source jars of Delta Kernel 4.4.1 |

## S3

| We assume | Where | Verdict |
| --- | --- | --- |
| A conditional put that loses gets 412, and one that gets 409 may be repeated. | API, PutObject | Holds: `conditionalPutRetriesAConflict`. |
| After a lost reply, the repeat gets 412 for our own object. | API, PutObject | Holds. `putIfAbsent` says so, and the catalog, namespaces and copies of slots compare the bytes. |
| A put is whole or absent. | API, PutObject | Holds. |
| Parts of 16 MiB are allowed. | Guide, `qfacts`; API, UploadPart | Holds. With 10,000 parts, S3 refuses an object past 156 GiB. We do not refuse it earlier. |
| A completion's 200 may hide an error. | API, CompleteMultipartUpload | Holds: `anErrorInsideASuccessFailsAnUpload`. |
| A completion may be repeated. | [MinIO 13318](https://github.com/minio/minio/issues/13318) | Holds on S3, by users' trials. MinIO says `NoSuchUpload`, and the write is `unavailable` though it landed, which the store's contract allows. |
| A part can land after an abort. | API, AbortMultipartUpload | Holds. We wait for the parts first. |
| A copy's 200 means that it is done. | API, CopyObject | **Fixed.** It now needs its result. Its one caller looked for the copy afterwards, so nothing could be lost. |
| A copy is ours alone. | API, `TaggingDirective` | **Fixed.** It took the original's tags, so a lifecycle rule for a tag could delete a committed file. |
| Listings are in name order, and a page may be short. | API, ListObjectsV2 | Holds for general purpose buckets. A node tests the order when it starts. |
| Any name can be listed. | API, `EncodingType` | **Fixed** for lakes, where one control character failed the folder's listing. A client that put such a name into `incoming/` would still stop that folder's cleanup, and a batch delete could not name it. |
| A range past the end is 416 `InvalidRange`. | API, error codes | Holds. |
| A missing key is 404. | API, GetObject | Only with `ListBucket`, which the manual demands. A 403 is never taken for absence in our own store. By [Ceph 68577](https://github.com/ceph/ceph/pull/68577), a right that is limited to a prefix is enough on AWS. |
| Only a HEAD's 401, 403 and 404 hide their reason. | API, HeadObject | **Fixed.** `ExpiredToken` is a 400, and the error said only "Bad Request". |
| The SDK knows `SlowDown` for throttling. | SDK | Holds: `throttlingIsToldApartFromAFailure`. A HEAD has no code, so the waiting of reads goes by the status. |
| A batch delete takes 1,000 keys, and its 200 lists those that failed. | API, DeleteObjects | Holds: `oneKeysErrorIsRepeatedAndSparesTheOtherKeys`. The three attempts have no pause, and what is left waits for the next cleanup. |
| A put may bring its own CRC32C. | Guide, object integrity | Holds. |
| A key's newest version is listed first, a suspended bucket reuses the id `null`, and deleting a marker brings the object back. | Guide, versioning | Holds. Markers go last. |
| An ETag says that an object has changed, and not what it holds. | API, `Object.ETag` | Holds. Under KMS it is no MD5, so a lake's file that is put again with no digest is "unproven", and never wrongly the same. |
| `sse=aws:kms` with no key takes the bucket's key. | API, `SSEKMSKeyId` | Wrong, but only in a comment. It takes `aws/s3`. |
| Failed credentials throw the SDK's own exception. | SDK, `AwsCredentialsProviderChain` | **Fixed.** The chain wraps only its first search. A provider's later `IllegalStateException` was `internal`, and is now `unavailable`. |
| S3 Tables needs no listing. | [Trino 25481](https://github.com/trinodb/trino/issues/25481) | Holds: a refused listing falls back to single files. We did not find AWS's own page. |

Not settled by reading: whether S3 takes our CRC32C header with an unsigned body (MinIO does), redirects between regions, and how slowly S3 lists past millions of delete markers. Versioned buckets are tested on MinIO alone.
Unfinished uploads are listed for the whole bucket, which costs a request for each thousand that others have left there.

## Glue and Iceberg

| We assume | Where | Verdict |
| --- | --- | --- |
| `glue.skip-name-validation` only allows hyphens. | Java, `IcebergToGlueConverter` | **Fixed.** It also keeps just a namespace's first level, so `db.other.t` followed `db.t`. An absent `db.history` threw an index error, and was `unavailable` for good. |
| `NoSuchTableException` means that there is no table. | Java, `GlueTableOperations` | **Fixed.** Its subclass means another format, which is now `invalid`, as in Hive. |
| A table that is dropped and made again can be loaded. | Java, `BaseMetastoreTableOperations` | Holds. A refresh throws, and the second attempt loads it anew. |
| Closing a catalog's client leaves the store's credentials alone. | Java, `AwsClientProperties` | Holds. Each builds its own chain. |
| One vended credential serves a table's whole place. | REST, `StorageCredential`; Java, `S3FileIO` | **Fixed.** Each file takes that of its longest prefix. |
| A client keeps its files after a 5xx, and repeats a commit only after 429 or a 503 with `Retry-After`. | Java, `ErrorHandlers` and its retry strategy | Holds while we advertise no idempotency key. |
| Equality deletes reach only older data, position deletes also that of their commit, and unpartitioned equality deletes are global. | Spec, scan planning | Holds. |
| Position deletes may be applied beside a vector. | Spec, scan planning | The specification drops them, but a vector must contain them, so a valid table has the same rows. |
| Columns go by id, an identity partition or the name mapping. | Spec, column projection | Holds. A column with an `initial-default` is refused by name. |
| A Hadoop table's metadata ends in `.metadata.json`. | Java, `HadoopTableOperations` | Holds for what it writes. It also reads the former ending `.metadata.json.gz`, and we do not. |
| A manifest never changes. | Spec, file system operations | Holds. See below. |

**`iceberg/45` stays.** Its source breaks that last rule. A scan could notice only by asking the store about every manifest, and for equal lengths only with a stored tag for each.
Asking about one in each poll would pass the script, which has one manifest. But an idle table's budget is one request in 30 s, and a table of 240 manifests would take two hours. We built neither.

## Delta

| We assume | Where | Verdict |
| --- | --- | --- |
| A file is known by its path and its vector's id, and the newest action wins. | Protocol, reconciliation; Kernel, `getUniqueId` | Holds. |
| A path is a URI, and empty text is a null partition. | Protocol | Holds. |
| A vector has a length before it and a CRC after, and no offset means 0. | Protocol; Kernel, `DeletionVectorStoredBitmap` | Holds. |
| The commit of a checkpoint's version is kept. | Protocol, metadata cleanup | Holds. We need it only if it is the latest. |
| Compacted logs and checksum files may be ignored. | Protocol | Holds. Kernel's replay reads the former, and so checks ours. |
| Kernel passes over a stale hint or half a checkpoint, and refuses a gap. | Kernel, `SnapshotManager` | Holds. |
| Our list of reader features is whole. | Spark, `TableFeature` | Holds. `fileType-preview`, `adaptiveMetadata-preview` and `timestampNanos` are refused by name. |
| Our widenings are Delta's. | Protocol, type widening | Holds. |
| Every type that Spark writes is in the protocol. | RFC, user-defined types | **Fixed.** A `udt`, such as a vector of Spark ML, was unreadable. It is read as its `sqlType`. Intervals are refused by name. |
| Commits' times rise. | Spark, `OptimisticTransaction` | They do not: the loser of a race keeps the time of its first attempt. I wrote a fix, but its test passed without it, since the timeline already raises them. Only the test was kept. |
| An acknowledged commit is in the log. | Protocol, catalog-managed tables; Spark, `BaseExternalLogStore` | Those features are refused. But `S3DynamoDBLogStore` acknowledges a commit whose copy into the log has failed, and the table does not show that it is in use. We see that commit once a Delta client has completed it. Not fixed, and not run. |
