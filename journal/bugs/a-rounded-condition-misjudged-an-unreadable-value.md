# A rounded condition misjudged an unreadable value

**Found by** an outside test of the clients. A large import had 00:00:00.000000700 in a `timestamp` column. A deletion up to 00:00:00.000000500 took that row. One from that time, or of the row's very time, succeeded and left it. A number beyond a decimal's range did the same, and lookups missed such rows with no error.

**Cause.** A condition was rounded up to its column's type, or dropped if no value of that type could meet it. That is exact for readable values. But [an unreadable one](an-unreadable-value-stopped-other-reads-and-deletions.md) is rounded down, and was compared with the rounded condition as if that had been asked.

**Fix.** A value that its column cannot hold is encoded as the key of its gap: the value below it, followed by 17 bytes of FF. No row has that key, so readable rows match as before. Every range that reaches into a gap has its key. A row is now read if the condition has its rounded key or the gap after it, which gives `damaged` if it is unreadable. A deletion takes it unread only if the range goes beyond that gap.

That also mends a sibling. Under an index on a time and a number, a range from the row's microsecond and a greater number missed the row.

**A wrong first fix.** It appended one FF, on the guess that every further column begins with a marker. The last column has none. An outside test of input found that, under an index on a time and a UUID, a bound with nanoseconds put the rows whose UUID begins with FF on the wrong side, in lookups and deletions. No release had that.

Seventeen bytes are above any last value of fixed width. Nothing is above every last value of text or binary. There a range ends at the first key after the value below the gap, and the gap's key is that value followed by 00 01, which no row has. A range that begins in such a gap gets that key as a second range. The planner now asks `KeyEncoder.after` for the end of a value, since its own sum was right only for values that the column can hold.

**Other ways.** Treating every bound on the next microsecond as unclear would have refused sound deletions, and missed the dropped conditions. Refusing nanoseconds would have stopped programs that pass the clock's time. A mark beside the ranges would have been a new stored field.

**Cost.** A lookup of a value that its column cannot hold now asks the index, where it used to end at once. The ranges of such a deletion have other bytes. So, by reading, a repeat of its request id that crosses the upgrade counts as another condition, and is refused.

**Tests.** `UnfitValuesTest`, whose twelve new cases failed before. `KeyEncoderTest` compares equality, prefixes and ranges with plain comparison, over pairs and triples of types with extreme values and bounds that are too fine.
