# A restored job missed its commit of the first release

**Found by** reading, as a lead. It was then shown on 0.1.0 and 0.3.0 with PyIceberg writing Flink's summary, not with Flink itself.

**How it showed.** After the upgrade and 120 commits of others, a load did not list the job's last summary. Committing its file again was refused, and the row stayed once. So a restored job fails, and no row is lost or doubled.

**Cause.** 0.1.0 recorded no writers, and a load lists only recorded writers beyond its last 100 snapshots.

**Fix.** `WritersProgress` also takes Flink's and Kafka Connect's summaries from the retained snapshots that are older than every recorded writer.

**What remains.** Once that snapshot has expired, nothing holds its summary, as was so in 0.1.0 itself. Keeping it would change what replaying the log computes. Restore such a job within the retention.

**Cost.** Each load walks those snapshots in memory.

**Test.** `WritersProgressTest`.
