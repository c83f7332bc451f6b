# A CSV row that waited for its header was not counted

**Found by** our CI, in `CountedMemoryTest`, once two fixes had met.

**How it showed.** Forty scans at once of a row of 12 MiB ran a server out of memory, in three runs of three.

**Cause.** CSV output had begun to hold its first lines, to see whether the header needs a mark. It held a line of any size, and encoded it only after the answer had ended and given its memory back.

**Fix.** The lines are written as soon as they pass 64 K characters, while the answer still holds its share.

**Cost.** None.

**Test.** `CountedMemoryTest`, unchanged.
