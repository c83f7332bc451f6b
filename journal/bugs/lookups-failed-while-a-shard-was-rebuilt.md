# Lookups failed while a shard was rebuilt

**Found by** an outside test of damage, `operator/51`. The data files were sound, but a lookup in a damaged shard of a large run failed until a worker had rebuilt it.

**Cause.** We had [chosen that](../decisions/repairing-and-resuming-large-runs.md) with 30 billion rows in mind, but it applied from 4 million on.

**Fix.** Once the damage is recorded, the lookup's `RunFallback` takes that run's files for debt. Lookups in other shards use the index as before.

**What remains.** Beyond 250 million rows or 10,000 files the error stays, and names the shard. Each such lookup would do the work of the whole rebuild on one server.

**Cost.** Such a lookup reads the run's indexed columns, within the share of large reads. We did not time it.

**Test.** `DebtRunsTest.aLookupInAShardThatIsBeingRebuiltScansTheRunsFiles`.
