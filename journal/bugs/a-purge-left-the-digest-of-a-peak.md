# A purge left the digest of an erased key

**Found by** a tester, with `guards/10`. A row from a fast clock was deleted by its key. After two purges that named nothing, the checkpoint had its digest.

**Cause.** `Peaks` lasted until 4,096 more keys were written, and neither cleanup nor the purge's report knew them.

**Fix.** A purge ends them, and so does cleanup once they are a quarter of `erase_seconds` old. The report names them while there are any. A sequencer could have stored such a key again from its memory, where a deletion by condition leaves it as a bound. It now lists no bounds after such a deletion, or once the peaks have ended.

**Test.** `MergedWritesTest.aPurgeEndsThePeaks`. No test covers the period or the bounds.

**Cost.** After a purge, the next sequencer may have to look up late writes that the peaks would have spared it.
