# A rounded condition misjudged an unreadable value

**Found by** an outside test of the clients. A large import had 00:00:00.000000700 in a `timestamp` column. A deletion up to 00:00:00.000000500 took that row. One from that time, or of the row's very time, succeeded and left it. A number beyond a decimal's range did the same, and lookups missed such rows with no error.

**Cause.** A condition was rounded up to its column's type, or dropped if no value of that type could meet it. That is exact for readable values. But [an unreadable one](an-unreadable-value-stopped-other-reads-and-deletions.md) is rounded down, and was compared with the rounded condition as if that had been asked.

**Fix.** A value that its column cannot hold is encoded as the key of its gap: the value below it, followed by the byte FF. No row has that key, so readable rows match as before. Every range that reaches into a gap has its key. A row is now read if the condition has its rounded key or the gap after it, which gives `damaged` if it is unreadable. A deletion takes it unread only if the range goes beyond that gap.

That also mends a sibling. Under an index on a time and a number, a range from the row's microsecond and a greater number missed the row.

**Other ways.** Treating every bound on the next microsecond as unclear would have refused sound deletions, and missed the dropped conditions. Refusing nanoseconds would have stopped programs that pass the clock's time. A mark beside the ranges would have been a new stored field.

**Cost.** A lookup of a value that its column cannot hold now asks the index, where it used to end at once. The ranges of such a deletion have other bytes. So, by reading, a repeat of its request id that crosses the upgrade counts as another condition, and is refused.

**Tests.** `UnfitValuesTest`, whose twelve new cases failed before.
