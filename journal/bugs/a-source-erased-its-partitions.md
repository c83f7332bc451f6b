# A source erased its partitions, and overwritten rows came back

**Found by** an outside test with Spark and Flink.

**How it shows.** Flink upserts a row of a partitioned source. The source drops the partition field and its column, and appends. The old row is then back in the source's own catalog, in our plans and in a new follower. A follower that took the append as a plain one stays right.

**Cause.** Iceberg 1.12 merges the old spec's manifests under today's schema. The merged manifest has the Avro type `null` for that field, while a lone manifest of deletes is not rewritten and keeps `north`. By Iceberg's rule the delete no longer applies. So the damage is in the source's snapshot, and its next compaction would write the old row for good.

**Why it stayed open at first.**

| Option | Verdict |
| --- | --- |
| Apply such deletes to the whole spec | It is exact only if they name the partition's columns, and otherwise deletes rows that are live. |
| Take each erased partition from its file's first row | It can be right where the file has the column. Plans would have to match deletes without Iceberg's planner, and we would disagree with every other reader of the snapshot. |
| Refuse the snapshot | It stops followers that are right, until the source rewrites those files, which makes the old row permanent. |

Rewriting the source's data files before the column is dropped leaves no such deletes.

**An attempt.** A trial build applied equality deletes that name all their partition's columns to every partition. The old row stayed, in a scan and in Spark. By reading, the erased partition also makes the file's own `region` null, so the key no longer matches, and plans take their deletes from Iceberg's planner.
The same run then had the source rewrite its files, after which the old row lay in a new file that no delete concerns. So a complete fix would hide a row that the source shows, against the promise that a follower shows exactly the source's snapshot, and the row would return at the next compaction. The trial was dropped.

**What was chosen in the end.** A follower that read only a merge's new entries gave the right rows by luck, while its plans gave the source's. Once every entry was compared, all would have given the old row.
So scans and plans now refuse the snapshot. A manifest has lost its values if the schema in its header lacks the column and its entries have null there. The snapshot is refused only if that may part a delete from a file, by their sequence numbers.
Nothing is read unless a spec with a dropped column has delete manifests. I had weighed a refusal against a follower that stays right, but no exact follower does. A rollback mends the source, and the error comes while that is still possible.
