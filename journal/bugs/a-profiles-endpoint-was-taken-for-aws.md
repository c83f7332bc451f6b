# A profile's endpoint was taken for AWS

**Found by** reading the AWS SDK's source beside ours, and shown by `clouds/01` and `clouds/02`. A trial on a copy of the main bucket deleted live files in the data store, and an acknowledged commit was lost to a bucket that was swapped for a moment.

**Cause.** We knew only the address and two variables. The SDK also obeys a profile, its `services` section and system properties. Such a store worked, but its endpoint was in no recorded address, and it counted as AWS, where a bucket's name is its identity. So did any host under `amazonaws.com`, such as a load balancer.

**Fix.** `S3Endpoint` asks the SDK's own resolver, and all else asks it. AWS is a short list of S3's own names, since an unknown name only costs a commit three requests. The two variables still outrank system properties, as they did, or an upgrade could move a cluster's store.

## The records of clusters that run so

A further store's owner is then `s3://bucket/prefix`, with no endpoint. We first thought that the resolver was the whole fix. But a node looks at a recorded address through its own environment, so the original and its copy each find themselves there. The same held for a trial on MinIO of a cluster on AWS.

| Option | Verdict |
| --- | --- |
| Believe the look | The copy passes. |
| Refuse until `tidemark restored --take-stores` | It stops every such upgrade. |
| Make an ordinary bid | The owner's nodes turn a copy down, but their silence also means that they are stopped. |
| **Make a bid with no mark** | Chosen. A running node of 0.5.0 takes it for a stranger's, and turns it down with a new mark in its own main store. Whoever finds that mark has the original. Old nodes need to know nothing new. |

If nobody answers within 6 s, the two stores are the same in every byte, and only a server's `--dir` can tell. One that remembers the store goes on. Any other is refused, and a worker waits for a server. The first node to pass records the endpoint, so this happens once.
Where both stores are at the environment's endpoint, both are originals or both are copies, and nothing is asked.

**Left.** A copy on AWS itself, under the same name, of a cluster that has not yet been upgraded looks like a restore in place. Nothing ran on AWS.

**Tests.** `S3EndpointTest`, `AwsEnvironmentTest.knowsTheEndpoint…`, the three of `TenancyTest` with a `VagueOwner`, the mutation `owner-vague`, and `stores/98`, which upgrades from the built 0.5.0.
