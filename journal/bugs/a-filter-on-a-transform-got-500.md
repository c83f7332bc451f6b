# A filter on a transform got status 500

**Found by** an outside test that took its cases from public reports (`reports/02`).

**The cause.** Five places took a predicate's term for text. A transform's is an object, whose text is empty, and Iceberg throws on an empty name. No test had such a filter.

**The fix.** `Terms` first gives each term one of two forms: a column's name, or a transform of one. So a reference by id, one as an object, and the identity get the same indexes and guards as a name, and any other term gets 400. The guards for a column's own values pass over transforms.

Spark leaves a condition on a partition's own transform to the plan. So for a followed table a transform of bytes now tests the partitions, and one of a name with two meanings is refused, as for plain columns. We found those two by reading.

**The tests** are `JavaReadTest.aFilterOnATransformFindsItsRows` and `IcebergCatalogTest.aColumnMayBeSpelledInEachOfTheProtocolsWays`.
