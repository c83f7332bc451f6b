# MinIO with two pools let two conditional puts win

**Found by** an experiment for [MinIO's lock on a slot](minio-locks-a-slot-during-a-put.md), on MinIO 2025-01-20 with two pools of four folders.

**How it showed.** Of 100 races between two puts with `If-None-Match`, 23 had two winners. Puts one after the other had none. Two sequencers could thus both win a slot. We did not provoke that on a cluster. A node started on this store in 14 of 16 tries.

**Cause.** MinIO appears to choose a pool for a new object first, and to check the condition only there. The test at a node's start ran just two races.

**Fix.** On S3 it runs 48 more. All of 12 starts were then refused.

**Cost.** 192 more small puts when a node starts on S3, 16 at a time.

**Limits.** It is still a test by chance, which pools of very unlike free space may pass. Nodes that keep running while a pool is added do not repeat it.

**Test.** `StoreProbeTest.refusesABucketThatFailsOnlyOneRaceInTwenty`.
