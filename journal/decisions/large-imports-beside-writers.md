# Large imports beside writers

## The lock

An import is one record, so that it is atomic. With 229,000 files, a writer that committed every 50 ms waited 1.44 and 1.56 s for it, against the
promise of under a second. That was on a local cluster of two servers with a folder store in memory, two indexes, and other work on the machine.
Timed alone, the sequencer's thread spent about 0.55 s to look the files up among the receipts, 0.55 s to add them, 0.3 to 0.6 s to encode 17.7 MB, and 0.3 to 0.7 s on its trees of files and debt.

| Option | Verdict |
| --- | --- |
| Several records, and a last one that publishes them | The lock would be short at any size. But it is a new state that takeovers, cleanup and every reader must know. |
| Apply the record before the lock | File ids and instants depend on the commits that come between. |
| Store the list apart, and name it in the record | It saves the encoding, but needs a feature level and one more kind of object. |
| Do before the lock whatever does not depend on the state | Chosen. It changes no stored meaning, so older nodes read the result. |

The names are hashed once, and sorted by bucket, when the claim is made (`HashedNames`). Looking them up then takes 0.1 s and adding them 0.1 s. The change is encoded and compressed by
the thread that submits it, and the sequencer adds the batch's other fields as a second zstd frame (`EncodedChange`). The same writer then waited 0.52 and 0.36 s.

The trees are still filled under the lock, so the wait still grows with the files. On S3 the put of the record adds to it, which was not measured.

## Receipts still grow

Each file that is taken in place leaves a receipt of 24 bytes for good, in memory and in checkpoints. For imports that is small beside the file's own record. But compaction replaces the files that writers register or
append through Iceberg, and their receipts stay. If all 200 writers of the standard workload wrote that way, 1.44 million files a day would add 35 MB a day. Parts leave nothing.

| Option | Verdict |
| --- | --- |
| Forget after `request_seconds` | A late retry, or importing the folder again, would commit a file twice and bring old rows back. |
| Forget, and refuse files that were last modified before that | An old lake could never be added to a table with a long history, and a copied file would count as new. |
| Forget a file that cleanup has deleted | Safe only if a commit that looked at the file earlier can no longer arrive, which needs a basis in Iceberg's commits. It does nothing for files outside the store. |
| Move old receipts to sorted objects on the store | Bounded and exact. But every such commit reads from each of them, a lost one stops those writers, and cleanup must tell an expired file from an uncommitted one in another way. |

The last [was built later](../bugs/receipts-grew-for-good.md), since the others trade memory for a wrong answer or fix only half.
