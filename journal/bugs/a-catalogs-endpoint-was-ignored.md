# A catalog's endpoint was ignored

**Found by** reading Unity Catalog's source, which names `s3.endpoint` and vends no keys (`clouds/07`). The nodes looked for the bucket at their own endpoint, and said only that access was denied.

Using that endpoint means signing requests to it with the nodes' own credentials, which shows it their key's id and session token.

| Option | Verdict |
| --- | --- |
| Any endpoint that a trusted catalog names | Whoever can set a table's configuration there could choose the host. |
| Only one that the catalog's file names | Safe, but a store beside its catalog needs a second setting for a host that the operator has already named and trusted. |
| **The file's `s3.endpoint`, or without one the catalog's own host** | Chosen. Both need `tidemark.allow-places`, and a catalog on HTTPS cannot name plain HTTP. |

For any other endpoint the nodes still try their own, which may be the same store by another name. A denial then names the line to add.

**Test.** `NamedPlaceTest`.
