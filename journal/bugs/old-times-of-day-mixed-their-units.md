# Times of day from 0.1.0 mixed their units

**Found.** An outside test of upgrades: one o'clock was 3,600,000,000 in one row and a thousand times that in the next.

**Cause.** Release 0.1.0 took each file's number as it was, and later releases make it microseconds. Index entries hold the old numbers, so reads cannot convert them.

**Fix.** `TimeUnits` reads the old files' footers once for each loaded table, and later only those of new imports. A read that needs a column of several units is refused, from the instant that mixed
them. Imports and uploads that would mix them are refused. Compaction leaves only numbers, so it first notes its inputs' units in table properties, which every release can read.

**Cost.** For a table with files from 0.1.0, the first read on a server reads up to 64 footers, and all the old ones if those have a time of day. Other tables pay one pass over their files in memory.
An upload of Parquet with times of day makes one more request.

**Tests.** `TimeUnitsTest`, and `IcebergCatalogTest.rewrittenTimesOfTwoUnitsAreHandedOutNeitherByAPlanNorByManifests`.

**Left.** Files that an earlier release has already compacted show no unit. In a table of over 64 old files, times that lie in none of the 64 sampled are not noticed.

A time that 0.2.0 or 0.3.0 took as an upload mixes unnoticed too, as `known-bugs/operator/60` shows. This release refuses that upload. No later fix is possible: a part keeps only numbers, and 3,600,000,000 is both a converted 01:00
and a plain number of nanoseconds that a careful writer sent. Refusing every such table that has had a write would stop the right ones.

For files that an earlier release compacted (`operator/47`), the state keeps neither their paths nor their units. The list of released files has some paths, but only for keyed tables or dead rows, and not which release imported them.
By their footers alone, a table whose two units 0.3.0 converted rightly would be refused for good. A guard that also looked for numbers too large for microseconds could prove some mixtures with nanoseconds, while the originals exist. It was not built.

Both were checked on the real releases. For `operator/60`, 0.3.0 stored the very same bytes for an upload of 01:00 in nanoseconds and for one of the plain number 3,600,000,000. For `operator/47`, its compaction wrote the very same bytes from
the two files of times and from two files of those plain numbers. Each second table is right, so nothing in the rows can tell. Only the originals of `operator/47` differ, which their owner may delete once they are released. A guard that read them
would also refuse a table that was mended by writing its rows again, so it stays unbuilt.

**Later: a refusal for `operator/60`.** The argument above shows that the two tables cannot be told apart, and so that the right answer cannot be known. That calls for an error, and not for silence.
Refusing every such table that has had a write would also stop those that followed the advice of 0.4.0 and wrote plain numbers. But 0.4.0 refuses the upload that mixes, so only rows from before the table's rise to level 3 are in doubt,
and the header has that instant. Such a column is refused until the owner sets `tidemark.times-confirmed`. It costs no request. `TimeUnitsTest` sets that instant by hand, so no test needs an old release.
