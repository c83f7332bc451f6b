# A client skipped rows by the false bounds of floats, decimals and bytes

**Found by** a tester of [the confirmation of bounds](../decisions/confirming-bounds.md), whose journal had admitted it for decimals.

**How it showed.** An imported file's last row group had 777.5 in a column of doubles, and 5.0 as its upper bound. PyIceberg got no row for `d = 777.5` through a plan, with or without an index. The same lie about text, integers or timestamps was mended by a copy.

**The cause.** Only the types whose bounds Tidemark itself uses were confirmed. But a client skips row groups by the bounds of other types too.

**The fix.** `FileBounds.ofGroups` also gives the claims about floats, decimals and bytes, so such a file is copied. NaN may lie outside the bounds, as it has guards of its own, and the two zeros are equal. The footer's column order is not asked for: parquet-java's floats failed that test in the first draft. These bounds still rule no file out.

**The cost.** The first plan that compares such a column of another writer's files reads it, within the same 5 s as for other types. That was not timed.

**The test** is `BoundsHoldTest`. Its cases of false floats failed under the first draft, which checked no float of that writer. The PyIceberg case was run before and after the fix. Decimals and bytes have only the unit test.
