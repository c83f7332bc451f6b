# Polars failed on any filter

An outside test of query engines found that every filtered scan by Polars crashed, also of an export.

**Cause.** Polars takes it for granted that a file has maps of null counts and bounds.

**Fix.** Partial. Manifests have empty maps, which mends exports and readers of manifests. PyIceberg 0.11 drops the bounds from every plan, whatever a server sends, and Polars asks exactly as PyIceberg does. So that error stays, and the manual gives the way round.

**Cost.** None.

**Test.** `test_polars_filters_by_manifests` in `interop/pyiceberg`.
