# A dropped source stopped limited tokens

A tester dropped the source of a followed table from its Hadoop catalog. Every token from which that table is hidden then got `unavailable` for each file that it named, until the followed table was dropped too. Release 0.6.0 served them.

**Cause.** [The check of a hidden source's places](a-limited-token-reached-hidden-rows.md) passes over a source that is `not_found`. A Hadoop catalog alone called a missing table `invalid`, against the contract of `Sources.look`.

**Fix.** It says `not_found`, as the other catalogs do. So following a name that it lacks, or loading such a source through `/iceberg`, gives 404 where it gave 400. The places that the followed table knows stay hidden.

**Test.** The end of `HiddenSourceTest`. The failure was seen on a real node, and the test was not run without the fix.
