# A punctual writer stopped all expiry

**Found by** a tester of the core, with all clocks a hundred times as fast. With one commit every five minutes and a retention of 6 h, nothing had expired after 9 h. It was a regression from measuring ages by monotonic clocks.

**Cause.** `Sightings` dropped a sighting once its gap to the next newer one was under 1/64 of its age. With even gaps the oldest always got there first, so none grew older than 64 gaps. Our test thinned only many at a time.

**Fix.** A sighting goes only if the gap between its two neighbours stays under 1/32 of their age, and the oldest stays.

**Cost.** None.

**Test.** `SightingsTest.evenlySpacedInstantsGrowOld`.
