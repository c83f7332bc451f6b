# A rotten output lost its inputs

**Found by** an outside test of the fix for missing outputs.

**How it showed.** A compaction's output was overwritten with zeros in a folder store. `clean` then deleted its four sound inputs, with no warning.

**Cause.** `Replacements` compared only the size.

**Fix.** It also reads every row of the output, past the cache, so the footer's checksum and each page's seal are checked. The footer alone would have passed that test, but not one wrong byte in a page.
It stops at the first flawed output, so later rounds read only that one and its neighbour.

**Cost.** The sequencer reads and decodes each compaction's output once, when the compaction expires, unless a later one has replaced it. It reads two files at a time and 16 columns at a time. This was not timed.
If compaction writes faster than that for long, the horizon falls behind.

**Not covered.** The output's deletion vector is not read, and nor is an output that a later compaction has replaced.

**Test.** `LostOutputTest`, with one wrong byte in a page or in the footer. The random simulation damages no data file, so this rule has no mutation.
